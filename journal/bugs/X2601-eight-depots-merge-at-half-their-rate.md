# X2601. Eight depots merge at half their rate

**Found by** the run of 20,000 devices on eight depots, at 1,650 commits a second.

**How it showed.** Commits a second that the first depot merged, in each 10 s:

| Build | | | | | Its ticks in 40 s | Its busy cores, of 8 |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 1,526 | 1,503 | 1,569 | 1,314 | 55 | 3.4 |
| d032c33f | 778 | 994 | 915 | 493 | 23 | 4.1 |

The median wait rose from 4.4 s to 29, though the 99th percentile fell from 69 s to 54. Each build ran once, on different machines. The host took 4% of that depot's time in the later run, and under 1% in the earlier.

**Cause.** Not traced. The first suspect is [the limit on the inbox](../overload-costs-waiting.md). Every depot counts the whole fleet's unmerged commits against two seconds of its own ticks, and a commit's way through the leader and back took longer than that.
The second is that a commit now costs the leader more: about 5 ms of processor, against 2.3.

**Open.** No fix has been tried. Run both builds on one set of machines, and then with the limit raised.

**Test.** None shows it on one machine yet.

**The question for many machines.** Why does a tick of 500 commits take 1.5 s with 20,000 devices and eight depots, when one of 2,600 takes 1.6 s? Three depots with 2,000 devices do not show it, and 20,000 devices do not fit on one machine.
