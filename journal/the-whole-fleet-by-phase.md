# The whole fleet, by phase

## The questions

[The last runs](the-whole-fleet-at-0-4.md) said how long 800 vans waited, but not for what. One machine holds about 45 vans at their links' rate, so two questions need many.

1. In a night of 800 vans, 20,000 devices and 8 depots, when does each phase end, what are the machines doing meanwhile, and why are the last ones last? We ask this of 0.4.0 before choosing, and again after the changes, also with faults.
2. Do 8 depots with cores of their own now keep up with 1,650 commits a second from 20,000 devices?

The fleet runner now prints the table of phases after each night. It works from outside, from the events of `serve`, the bytes on each link and the kernel's counts, so it measures any build alike.

## 0.4.0

This is [the night of 800 vans](../docs/evidence/night.md#method) on e309fcd4, once with no fault and once with three depots silent from 10 s to 130 s.

**The limit is 187 s.** A van downloads 134 MB, and three links of 2 Mbit/s carry 717 KB a second after packet headers. The values are random, so 127 MB of that cannot be compressed.
The first byte cannot come before about 2 s at 50 ms and 5 s at 600 ms, since a van must first connect and some crew must upload.

| Seconds until half, 90%, 99% and all | No fault | Lost region |
|---|---|---|
| Vans were linked | 0.6, 1.6, 2.2, 2.5 | 0.6, 1.5, 1.8, 2.7 |
| Vans began to download | 18, 19, 20, 21 | 26, 30, 34, 34 |
| **Vans had the day** | 214, 221, **225**, 229 | 243, 347, **522**, over 600 |
| Depots had merged something | 14, 16, 16, 16 | 25, 140, 140, 140 |
| Depots had the day | 33, 37, 37, 37 | 59, 188, 188, 188 |
| Devices were linked | 4, 9, 12, 16 | 4, 6, 8, 21 |
| Devices had the day | 56, 76, 85, 93 | 102, 138, 160, 190 |

| The mean of the quickest 90% of vans, s | No fault | Lost region |
|---|--:|--:|
| Receiving, counted at the full rate | 186.7 | 187.1 |
| Waiting for its first step | 15.9 | 24.1 |
| With dry links after that | 1.7 | 4.6 |
| With links partly idle | 9.0 | 36.2 |
| Computing meanwhile (the median van) | 36 | 39 |
| Depots' machines computing; on disk; stolen, % | 38; 0; 2 | 35; 0; 2 |
| Vans' machines, % | 50; 1; 4 | 39; 2; 4 |

**The night took 225 s, where the last run of nearly the same build took 313.** The hosts stole 2% to 4% of these machines' time, and up to a third of the earlier ones'. So 225 and 522 are the figures to beat.

**Why the last were last.** With no fault, seven of the last eight were at 600 ms, and seven had tried a second depot. They lost 18 s to partly idle links, against 9.
With the region lost, the last eight each ran on one link for about 300 s. The busy new leader was passed over at about 35 s, so the five depots made two chains, and neighbours could share nothing.

**What the machines waited for.**

- The leader merged its first commits at 3 s, but no follower did until 14 s, though each used only 2 or 3 of its 8 cores. Followers were fetching hundreds of large commits from one another, and the few that the leader had named waited among them.
- The leader made no tick while it encoded a step, which took 2.7 s for 73,000 edits.
- Each depot logged about 5,000 abandoned handshakes in the first 9 s, beside 2,600 real ones. A member dials further depots while its first is only slow, which triples a rush. [Each handshake was dear](bugs/X2600-links-used-a-slow-key-exchange.md) too.
- Once a depot had the day, it spent 5 cores for 30 to 45 s on its devices, or about 100 ms for each. Depots changed their word on their own fitness every few seconds, and the mean device changed depot once.
