# The night of 0.5

## The questions

[The last nights](the-whole-fleet-by-phase.md) ran two builds on different machines, and links and merging have changed since. One machine holds about 45 vans, so these need many:

1. On the same machines, is this release's night slower than 0.4.0's for vans, for devices, or in processor time?
2. Does the whole fleet end with the right contents after its depots have been split, which has never been run at this size?

## The first try, which we spoilt

We gave the runner a start that was too near. The new build's depots began to listen 1.5 s after the members began to dial, and 0.4.0's 29 s after. So neither night is the night with no fault, and they cannot be compared.

| Seconds until half, 90% and 99% | 4f89a159, depots 1.5 s late | 0.4.0, depots 29 s late |
|---|---|---|
| Vans had the day | 209, 221, 429 | 386, and over 450 |
| Vans unfinished at 450 s | 3 | 329 |

But depots do restart, and that night showed two faults: [a fork at the start](bugs/N3280-depots-that-started-in-a-rush-forked.md), and [vans that left a full link](bugs/N3281-an-overloaded-depot-sent-away-a-download.md). We did not repeat the late start after fixing them, so only their small tests show the fixes.

## The second try

This is [the night of 800 vans](../docs/evidence/night.md#method), on one set of machines, in the order of the columns. The new build had the commits up to 231c18e2, and our fixes of links and waits up to 6bc99306. The limit is still 187 s, for the bytes.
Ten of the 168 machines lost over a tenth of their time to their hosts while we prepared, and we kept them.

| Seconds until half, 90%, 99% and all | 0.4.0 | 0.5 | 0.5, split from 10 s to 130 |
|---|---|---|---|
| Vans were linked | 0.6, 1.5, 1.8, 1.9 | 0.6, 1.6, 1.8, 2.7 | 0.6, 1.6, 1.8, 3.0 |
| Vans began to download | 16, 17, 18, 20 | 4, 6, 7, 9 | 5, 5, 6, 7 |
| **Vans had the day** | 215, 244, **287**, over 450 | 200, 209, **233**, 259 | 352, 420, **over 450** |
| Depots had merged something | 14, 19, 19, 19 | 3, 5, 5, 5 | 2, 3, 3, 3 |
| Depots had the day | 42, 46, 46, 46 | 38, 42, 42, 42 | 285, 298, 298, 298 |
| Devices had the day | 66, 88, 95, 101 | 52, 75, 86, 91 | 301, 323, 329, 332 |

| The mean of the quickest 90% of vans, s | 0.4.0 | 0.5 | Split |
|---|--:|--:|--:|
| Receiving, counted at the full rate | 186.6 | 185.9 | 189.6 |
| Waiting for its first step | 13.8 | 3.8 | 4.4 |
| With dry links after that | 2.4 | 2.4 | 96.8 |
| With links partly idle | 14.4 | 7.3 | 55.6 |
| Depots' machines computing; on disk; stolen, % | 40; 0; 8 | 38; 0; 13 | 58; 0; 10 |
| Vans' machines, % | 48; 1; 5 | 51; 2; 6 | 43; 1; 6 |

**The first answer is no.** The new build was quicker for vans and for devices, a van used as much processor, and the busiest depot a quarter less. So the fears of the last runs probably came from their machines.

**Why the last were last.** Under 0.5 the last five shared one machine, which was 96% full or stolen. The runner's own relays were up to 47 s late somewhere, and 40 s under 0.4.0. Under 0.4.0, the three unfinished vans had each made three links to depots, and their links were partly idle for over 200 s.

**The second answer is not known, and the split is far too slow.** The depots ended on one mainline, but 155 s or more after they could meet again, and the busiest used 1,899 s of processor against 498. 23 vans had not finished when we stopped, and the check failed for that. It also said that 785 replicas had been timed at a mainline before the night's last, so these times may be too good.
It reported no wrong contents. We kept no depot's log of that night, so the cause is not traced, and no test shows it.

## What stands in the way

- The mean van loses 13.5 s to its start and to idle links, so 195 s needs fewer bytes or a quicker start.
- The slowest 1% are set by the test machines. Five vans and 125 devices on three cores leave no slack.
- Coming together after a split is the largest gap that is left.
