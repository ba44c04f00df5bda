# The night of 0.5

## The questions

[The last nights](the-whole-fleet-by-phase.md) ran two builds on different machines, and links and merging have changed since. One machine holds about 45 vans, so these need many:

1. On the same machines, is this release's night slower than 0.4.0's for vans, for devices, or in processor time?
2. Does the whole fleet end with the right contents after its depots have been split, which has never been run at this size?
