# The whole fleet, by phase

## The questions

[The last runs](the-whole-fleet-at-0-4.md) said how long 800 vans waited, but not for what. One machine holds about 45 vans at their links' rate, so two questions need many.

1. In a night of 800 vans, 20,000 devices and 8 depots, when does each phase end, what are the machines doing meanwhile, and why are the last ones last? We ask this of 0.4.0 before choosing, and again after the changes, also with faults.
2. Do 8 depots with cores of their own now keep up with 1,650 commits a second from 20,000 devices?

The fleet runner now prints the table of phases after each night. It works from outside, from the events of `serve`, the bytes on each link and the kernel's counts, so it measures any build alike.

## 0.4.0

This is [the night of 800 vans](../docs/evidence/night.md#method) on e309fcd4, once with no fault and once with three depots silent from 10 s to 130 s.

**The limit is 187 s.** A van downloads 134 MB, and three links of 2 Mbit/s carry 717 KB a second after packet headers. The values are random, so even one direct delta of the day takes about 126 MB.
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

## After the changes

The changes are in [one chain of steps](one-chain-of-steps.md), [overload](overload-costs-waiting.md), [a crowd under stress](a-crowd-under-stress.md), [routes](routes-by-time.md), [three links](filling-three-links.md) and [links that drop](work-outlasts-a-link.md).
At this size they were run only together: the first night on 1c95c2ec, and the others on c577c8e6.

| Seconds until half, 90%, 99% and all | No fault | Lost region | Slow disk on the leader |
|---|---|---|---|
| Vans were linked | 0.7, 2.1, 2.4, 2.6 | 0.6, 1.6, 1.8, 2.7 | 0.6, 1.6, 1.8, 2.0 |
| Vans began to download | 6, 8, 8, 8 | 6, 10, 10, 11 | 8, 11, 11, 12 |
| **Vans had the day** | 206, 213, **296**, 318 | 223, 237, **377**, 395 | 213, 221, **352**, 373 |
| The same, on machines under 85% full | 206, 211, 219, 223 | 223, 234, 258, 270 | 213, 219, 228, 240 |
| Depots had merged something | 5, 6, 6, 6 | 5, 7, 7, 7 | 7, 9, 9, 9 |
| Depots had the day | 45, 50, 50, 50 | 77, 157, 157, 157 | 49, 157, 157, 157 |
| Devices were linked | 3, 5, 6, 7 | 4, 5, 5, 6 | 3, 6, 7, 8 |
| Devices had the day | 72, 92, 108, 116 | 116, 146, 167, 173 | 81, 111, 118, 125 |

| The mean of the quickest 90% of vans, s | No fault | Lost region | Slow disk |
|---|--:|--:|--:|
| Receiving, counted at the full rate | 186.8 | 187.3 | 186.1 |
| Waiting for its first step | 5.5 | 5.8 | 7.4 |
| With dry links after that | 3.2 | 8.0 | 6.2 |
| With links partly idle | 8.0 | 21.6 | 12.2 |
| Computing meanwhile (the median van) | 47 | 53 | 51 |
| Depots' machines computing; on disk; stolen, % | 42; 0; 15 | 40; 1; 10 | 43; 1; 15 |
| Vans' machines, % | 62; 1; 9 | 62; 2; 9 | 62; 2; 10 |

**Why the last were last: slower machines.** In all three nights the last eight vans were on the same two machines, at all three round trips. Those had no idle time, and their hosts stole 30% to 47% of it. Each holds five vans and 125 devices on three cores.
We chose the line of 85% after seeing this. It counts computing and stolen time in the first 200 s, and leaves out 19, 14 and 23 of the 160 machines, against 3 and 1 for 0.4.0.

**Our mistake was to run the two builds on different machines,** an hour apart. We gave the first set back to save the budget. Next time, keep both builds' fleets on one set, and replace any machine that loses over 10% before the first night.

**What is shown.** Followers merge at 5 s where they took 14, and the median van is done 8 s sooner although its machine was slower. With a region lost, the five depots published the same steps, and 90% of vans were done 110 s sooner.

**What may be worse.** Devices had the day 23 s later at the 99th percentile, and the last edit reached every depot 13 s later. On the few machines that lost under 2%, a van used 41 s of processor against 34. The night had more steps, which may explain that. None of it is traced.

## What stands in the way

- **The start, about 13 s of the 17 that the mean van loses.** Links were 43% full in the first 18 s and 91% in the next, and then 98%. A van cannot begin before about 6 s, and a far one needs 4 s more for its links to speed up. So 195 s is out of reach for the vans at 600 ms unless the bytes shrink.
- **The bytes, 11 s.** A van fetches 1.06 times one direct delta. The swarm accounts for 1.004 in simulation, and the rest is not traced.
- **A depot's processor, after a region is lost.** Five depots of 8 cores then serve 4,000 devices each, and followers published a step up to 43 s after the first depot. Their vans wait with partly idle links.
- **Devices.** A depot still spends 4 to 5 cores for 40 s on slices after it has the day.
- **The busy day.** The answer to the second question is still no, and [the depots' peak rate fell](bugs/X2601-eight-depots-merge-at-half-their-rate.md). So we did not run ten minutes of it.
