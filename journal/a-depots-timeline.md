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

The runs above led us to expect 16 s at 300 million keys. [Three runs](#a-day-on-32-cores) gave 20.0, 21.9 and 28.6, on a machine whose disk was a fifth slower, with stores that 0.2 had made.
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

## What a night cost a depot

A depot decodes each crew's commit, merges many of them as one [step](../docs/design/sync.md#which-depot-merges), and encodes that step for the vans.
Decoding reads each edit's leaf from the disk. The merge takes it from the page cache, and hands the encoder all that it needs from it.
Only four commits read at a time, which keeps the disk busy and finishes the first soonest. A large commit is decoded while it uploads, a block of about 16,000 edits at a time.

### Each edit, cold

This is the [scale model](figures-of-earlier-builds.md#what-a-night-costs-a-van), with 10 million parcels, one night in four steps, and four threads. The figures are for one edit, from three
alternating runs of 0.1 and 52e6868 on a busy AMD EPYC virtual machine. The first pair ran when it was busiest.

| | 0.1 | Now |
|---|---|---|
| Processor, µs | 136, 99, 102 | 122, 93, 95 |
| Reads; KB read; KB written | 1.22; 8.9; 3.6 | 0.99; 9.0; 3.6 |
| A collection afterwards: processor, µs | 8.0, 6.6, 6.9 | 4.3, 3.0, 3.1 |

The aim of 90 µs is narrowly missed. About a third of the time is the delta's model, which runs once to decode and once to encode.

```sh
sudo benches/scripts/scale_model.py --depot target/release/examples/model_rows /var/tmp target/release/larch
```

### A day on 32 cores

120 crews bring 10,000 edits each, all at once, to a depot with 300 million parcels and a cold page cache, which has room for them all. The time runs from the depot's start to its last published step.
The runs and the command are those of [a van's night](figures-of-earlier-builds.md#what-a-night-costs-a-van).

| | 0.2 | Now |
|---|---|---|
| 1.2 million edits, s | 26.2, 36.7, 31.2 | 25.2, 28.0, 18.2 |
| What the disk needs for their reads alone, s | 13.7, 13.3, 11.8 | 18.5, 13.3, 13.9 |
| *Projected* for 8 million edits, s | 175 to 245 | 121 to 187 |
| Processor for each edit, µs | 186, 216, 213 | 207, 219, 152 |
| Cores busy | 8.5, 7.1, 8.2 | 9.9, 9.4, 10.0 |
| KB read; KB written, for each edit | 5.9; 4.1 to 4.4 | 6.0 to 6.2; 2.8 to 3.4 |
| Peak memory, MiB | 2,055 to 2,234 | 2,835 to 2,980 |

**The aims of 60 s and 60 µs are missed.** By the medians a depot is 1.2 times as fast as 0.2's, and the aim was three times. Three links take about 190 s to carry the day.
Held to 8 GiB with its page cache, which is about a third of its data, it took 26.2 s in one run.

Other shapes had one run each. A cell is 0.2, then now.

| | Text | WKB | GeoJSON features | XML titles |
|---|---|---|---|---|
| Seconds | 6.7, 6.5 | 6.4, 4.7 | 2.4, 2.2 | 2.1, 2.6 |
| Processor for each edit, µs | 237, 227 | 168, 168 | 351, 280 | 265, 330 |

Most of the time goes on reading one leaf for each edit. The disk's row allows 1.2 reads an edit, at the rate of random reads that it gave just before each run.
The processor's figure includes serving the 120 crews, and any joining of steps afterwards. `--timeline` prints the depot's log and its load as the night goes.

### The start and end of a night

A night is longer than its bytes need. Vans connect and upload, the depot decodes and merges one commit, and at the end each van applies its last block.
This is the worst of six vans at 50 ms, with 52e6868 on the same idle machine.

| Links | Night, s | Its bytes need, s | Beyond that, s |
|---|--:|--:|--:|
| One (one run) | 5.95 | 3.5 | 2.4 |
| Three (two runs) | 6.07, 5.98 | 1.15 | 4.9, 4.8 |

The aim of 3 s is met on one link and missed on three. A van first measures its depot's link alone, and so short a night is nearly over before [its neighbours join in](../docs/design/pieces.md).
A depot with a hundred vans and a cold cache is also later with its first steps, as the section above shows.

```sh
larch-fleet --vans 6 --keys 2000000 --edits 10000 --congestion steady --van-links 2
```
