# Ten minutes of overload

Eight depots [merged about 800 commits a second](bugs/X2601-eight-depots-merge-at-half-their-rate.md) where 0.4.0's had merged 1,500, but on other machines. One machine cannot hold 20,000 devices, so we put two questions to many:

1. On the very same machines, is the newer build slower, and why?
2. Do the depots stay up, in bounded memory, through ten minutes of 1,650 commits a second?

The method is that of [the evidence](../docs/evidence/devices.md#method): 8 depots of 8 cores, and 20,000 devices. Each row is one run. There were two sets of machines, A and B.
*Stolen* is how many of the leader's 8 cores its host took away. It changed from minute to minute, and explains as much as the builds do.

## A short burst

| Machines | Build | Load lasts, s | Stolen | Commits a second | Wait: median, 99th percentile, s | The leader's busy cores |
|---|---|--:|--:|--:|--:|--:|
| A | 0.4.0 | 30 | 2.8 | 1,060 | 10, 32 | 3.6 |
| A | e8a3fdff, before these changes | 30 | 2.9 | 920 | 10, 32 | 3.3 |
| A | With no pause between ticks, and room for 8,000 commits | 30 | 1.0 | 1,440 | 2.9, 8.4 | 5.0 |
| B | 0.4.0 | 40 | 0.1 | 1,590 | 1.5, 3.6 | 4.9 |
| B | 22993a03, with the fixes below but the last | 40 | 0.1 | 1,460 | 1.9, 6.5 | 5.8 |

The waits of the second row are from the two hosts of devices that had ended, of eight.

**We had guessed wrongly that the rate had halved.** Most of that was the machines. What is left is about a tenth of the rate, and a fifth more processor.

Timing each phase of a tick showed two faults in how depots wait. They were changed together, so we do not know what each gains.

- After every merge the leader waited 250 ms for more commits, however many it had. It now goes on at once if it has over 512.
- The inbox held two seconds of merging, and that included the tick under way. So the next tick could not arrive meanwhile. It now holds four.

A tick of 1,300 commits took 0.4 s on a quiet machine. Settling and writing keys was 0.16 s of that, and reviewing the inbox 0.08. No part of a depot's profile is much over a tenth.

## Ten minutes

| Machines | Build | Commits a second on the furthest depot, by the minute | Commits on the furthest and the last, at the end | Peak memory, GB | Depots lost |
|---|---|---|--:|--:|---|
| A | With those two changes | 1,162, 819, 711, 745, 682, 541, 442, 524, 436, 580 | 399,000; 119,000 | Over 31 | Two deadlocked, and two ran out of memory |
| A | And the deadlock and two holes in the inbox's limit fixed | 1,281, 644, 649, 606, 649, 651, 376, 589, 645, 413 | 390,000; 203,000 | 3.3 to 9.1 | None |
| B | f9cf7aa3: and the third hole, and hot keys | 1,510, 1,123, 739, 755, 527, 648, 775, 571, 466, 497 | 457,000; 409,000 | 3.4 to 17 | None |

990,000 commits were offered. Each run was stopped with a backlog, so **no answer was checked in these three.** The short runs on B checked every device.

They found or confirmed three bugs: [a deadlock](bugs/X2902-serve-deadlocked-on-two-locks-of-a-peer.md), [inboxes that grew without end](bugs/X2960-followers-inboxes-grew-until-their-memory-ran-out.md), and [the replay of hot keys](bugs/X2903-every-tick-replayed-a-hot-keys-writes.md).
In the last run, a depot also skipped comparing two ledgers when it had made one from the other. That was not measured alone.

## What still stands in the way

- **Overload still costs throughput.** The rate falls to a third of its best, where the aim is nine tenths. Once devices wait, each commit is made over pending ones and on an old mainline. Replaying keys was still 9% of the leader's processor after three minutes, and finding their earlier writers 4%.
- **Devices keep moving.** Each depot saw over 25,000 links end. Depots that lag send their devices to those that do not, which gives the leader the most work.
- **Followers' inboxes still reached 48,000 commits,** since a depot that waits for its next step takes whatever is offered. One follower went from 3 GB to 17 in the last minute, and we did not trace why.
- The lead stays with a depot that is half as quick as the others, unless its disk or its timers are slow too.
- With 512 as a full tick, the leader ticks every 0.35 s where 0.4.0 took 0.5. That may be the extra processor. We did not try a larger number.
