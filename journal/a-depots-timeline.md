# A depot's timeline

**The problem.** At 300 million keys a depot seemed slower than 0.2's: 34.5 to 40.7 s against 33, on 6 of 32 cores, in nine or ten steps. We suspected the 8 s for which a
swamped depot lets its vans wait. `benches/night.py --timeline` and some temporary probes showed five other things. All figures are from idle virtual machines with 32 AMD EPYC cores.

## What the timeline showed

This run has 1.2 million edits, and only the change to pacing below.

| Seconds | What happens | Cores | Disk, MB/s |
|---|---|--:|---|
| 0 to 4.7 | 32 commits are read at once, and none is finished | 4 | 520 in |
| 4.7 to 16.5 | The other 88 are decoded. Steps of 10,000, 40,000 and 130,000 edits take 1.7, 3.3 and 3.9 s | 4 to 14 | 450 in |
| 16.6 to 24.0 | 1,020,000 edits are merged | 9 | 330 out |
| 24.0 to 25.1 | The last two windows are encoded, and the step is published | 5 to 18 | |
| 35.2 to 37.5 | The three small steps are joined, for vans that come later | | |

1. **The yardstick was wrong.** It took the newest parcel for the last step, and so gave 37.5 s for this night of 25.1. Sparse steps had been joined only since 0.2, so this may be all of the regression. We did not run the old builds again to see.
2. **Slow vans made steps small.** The benchmark's 120 crews share two cores, and a step was held to what vans take in 90 s, and to three times the last.
3. **Decoders fought over the disk's queue.** A fifth of all processor time was in `fadvise`, mostly waiting for a place in it. Every sync waited behind them too.
4. **A merge's threads queued for one lock,** which was held over each write to a bulk segment. In samples of their stacks most were parked there, and often nobody held it: the time went in waking the next.
5. **The encoder took turns with itself.** It cut a window, planned it on one thread, and coded it on 16, which came to 0.95 s for 250,000 edits.

## What each change gained

The first row is of 300 million keys. The others are of 160 million and 640,000 edits, with one run each, so differences under a second mean little.

| Change | Before | After |
|---|---|---|
| Steps grow while the vans have work in hand, and slow vans do not make them sparse | 9 or 10 steps. A van takes 28 to 32 s, and writes 3.7 KB an edit | 4 steps; 21.1 s and 2.6 KB |
| Segments are written outside the lock | 7.3 µs on the clock for each edit of a large merge | 4.0, with the van's quicker writer too |
| Leaves go to several segments at once | 4.0 | 2.4 to 2.6 |
| Four decoders read at a time | First step out at 5.1 s, last commit decoded at 7.7 s | 1.8 s and 6.7 s |
| The same with two, and with eight | | 1.4 s and 7.0 s; 4.3 s and 9.1 s |
| Windows are planned and coded side by side | 0.95 s a window | Two windows in 0.9 s. The last still ends 0.7 s after the merge |
| Turns at reading and several segments, together | 11.2 s | 8.8 s |

**A wrong guess.** We first let steps grow 32-fold from the start. The paced nights in the tests then left links dry for 0.8 s, because round trips make vans look slow in their first seconds. Steps now grow threefold until the vans have been busy for four.

## At full size

The runs above led us to expect 16 s at 300 million keys. [Three runs](../docs/evidence/depot-costs.md#a-day-on-32-cores) gave 20.0, 21.9 and 28.6, on a machine whose disk was a fifth slower, with stores that 0.2 had made.
The slowest made ten steps, and its processors waited longest for the host. We took no timeline of it. A depot counts as swamped only while every core has a commit to decode, so commits that arrive more slowly would explain it.

## What is left

Decoding is now three quarters of the night, at about 115,000 reads a second. The disk gives 140,000 to 170,000 of 4 to 8 KB, or 2.3 GB/s in long reads.

| Idea | Worked out for 1.2 million edits | Verdict |
|---|---|---|
| Read the whole store | 10 s, against 12 | It grows with the store and not with the day |
| One sorted sweep for all waiting commits | 0.84 million reads in place of 1.4 million: about 8 s. But no commit is whole until it ends, so 1.5 s of decoding comes after it | Not built. It would gain about 2.5 s of 16, and only when hundreds of commits are waiting at once |
| Direct reads for decoding | They would save the page cache's share of the processor | The merge would then read every leaf again |

A depot with less memory than a day's leaves has not been timed.

## A second look, which gained nothing

These runs had six cores of a machine whose load was 100 to 320, so only a large gain could have shown.

A profile of 16 crews on 40 million keys, at 121 µs an edit, is flat.

| Work | Share |
|---|--:|
| The delta's model, to decode and to encode | 30% |
| Rewriting leaves and their parents | 25% |
| Reading old values for decoding. `fadvise` is nearly half of it | 16% |
| Finding the edits again for the merge | 9% |

The sorted sweep could save only a part of that 16%. Its gain would be in waiting for the disk, which a shared disk could not show, so it is still not built. And 60 µs is out of reach while the model alone takes 36.

We had two guesses about the day of ten steps. Both were built, timed in turn with the old rule, and taken out.

| Guess | Change | Steps before | Steps after |
|---|---|---|---|
| A depot with 32 cores seldom counts as swamped, since only four commits read at once | It is swamped with eight commits under way | 16 crews: 4, 4, 4. 80 crews: 5, 5 | 3, 5, 4. Then 5, 5 |
| Halving the backlog ends a night on a run of tiny steps | The last 3 s of work are not halved | Two vans with 78 commits between them: 13, 7, 10, 8, 11, 10 | 7, 9, 12, 15, 10, 10 |

The second fleet did make ten steps. In two timelines of it, the depot spent under a third of the night on merging. Its commits came more slowly than it could merge them, and its vans kept up, so steps followed the arrivals.
That is what the pacing is meant to do, since waiting would leave the links idle. The benchmark's 120 crews share two cores, so the same may have happened there, but that is not shown.
