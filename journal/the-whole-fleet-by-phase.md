# The whole fleet, by phase

## The questions

[The last runs](the-whole-fleet-at-0-4.md) said how long 800 vans waited, but not for what. One machine holds about 45 vans at their links' rate, so two questions need many.

1. In a night of 800 vans, 20,000 devices and 8 depots, when does each phase end, what are the machines doing meanwhile, and why are the last ones last? We ask this of 0.4.0 before choosing, and again after the changes, also with faults.
2. Do 8 depots with cores of their own now keep up with 1,650 commits a second from 20,000 devices?

The fleet runner now prints the table of phases after each night. It works from outside, from the events of `serve`, the bytes on each link and the kernel's counts, so it measures any build alike.
