# The night of 0.4, and where its 40 seconds go

## The problem

A quarter of the day had left two questions. Vans seemed to read more than on 49bbd794: 1.5 to 1.9 KB an edit, against 1.3 to 1.5. And the farthest van lost about 10 s at the start.
We ran [all 8 million edits](../docs/evidence/whole-night.md#results) on both builds. The worst van took 226, 221 and 226 s on 50f324b1, against 213, 220 and 221. The bytes need 185.

Two trees of 2 billion keys did not fit the machine's disk, so each had 400 million. In the newer build's runs the machine's cores waited 80, 17 and 39 s in all for their host, and in the older's 3 to 5.
So we cannot say that the newer build is slower, but it is no quicker.

## Where the links stand idle

Each cell is how full the last van's links were in 8 s, in %. After these spans they were 89 to 99% full, until the last pieces.

| Build | 0 s | 8 s | 16 s | 24 s | 32 s | 40 s | 48 s | The fourth step is merged at, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 49bbd794 | 10 | 70 | 71 | 23 | 84 | 97 | 97 | 26 |
| | 8 | 46 | 95 | 2 | 63 | 94 | 98 | 32 |
| | 18 | 46 | 82 | 6 | 60 | 79 | 86 | 38 |
| 50f324b1 | 15 | 40 | 79 | 18 | 37 | 74 | 80 | 41 |
| | 19 | 42 | 81 | 10 | 48 | 80 | 96 | 38 |
| | 7 | 45 | 84 | 14 | 43 | 61 | 87 | 38 |

**There are two losses, and we had known only of the first.** The newer build's start costs 13 s. The links then run dry, which costs 13 to 16 s.

**The drought.** The first three steps bring 6% of the day, by 14 s at the latest. The fourth has 22%, and takes 18 to 27 s, where later steps of that size take about 8. The vans have nothing to take for much of that time.
The likely cause is that the one depot is still decoding the whole day's commits. Its rule for [a swamped depot](streaming-a-step.md) lets the links run dry for up to 8 s, and a stream's first blocks need about 500,000 edits.
That is read from the timeline and the code, and not from a profile. Eight depots share the decoding, so they may suffer less.

**The start.** We read the vans' debug logs in one small night on idle cores (`--crews 12 --workload opaque --keys-per-edit 5`, on 09c67c71). It took 43 s, where its bytes need 29.

| Time | The van at 600 ms |
|---|---|
| 3 s | The depot has its first step, and the van hears of it |
| 11 s | It has measured the depot's link alone, at 92 KB/s of 239, and turns to its neighbours. The van at 50 ms did so at 4 s |
| 18 s | Its three links are 90% full |

So it spends 8 s on one link that is still speeding up, to learn whether its links share a radio, and then waits for two more slow starts.

## The reads

We guessed that direct writes were the cause, since a later step cannot find such leaves in the cache. The second guess was the rule that stops asking the cache after 16 misses.
We built a switch for each, and ran 500,000 edits to 25 million keys on a busy machine. Each cell is a run, with the KB that each van read for an edit.

| | First run | Second run |
|---|---|---|
| As it is | 1.4, 1.3, 0.8 | 1.9, 1.4, 1.2 |
| No direct writes | 1.6, 1.3, 1.1 | 1.3, 1.6, 1.1 |
| Always ask the cache | 1.8, 1.2, 0.9 | 1.1, 1.8, 1.1 |
| Both | 1.7, 1.3, 1.1 | |

**Neither guess shows.** Vans of one night differ by more than the builds did. In the whole day the old build read 1.7 to 2.1 KB in a night of ten steps, and 2.1 to 2.4 in nights of seven or eight.
The new one read 2.1 to 2.6, also in seven or eight. So the size of the steps explains most of the gap, perhaps because a denser step reads across more of the gaps between its leaves. A difference of a tenth remains possible.

## What we changed: nothing

| Option | Why not |
|---|---|
| A smaller fourth step, or a shorter drought | The rule was chosen over many depot speeds, and small steps cost the vans more. One benchmark could not show that a new constant is safe |
| Start all three links at once | A van with one radio would pay for it every night |
| Remember that neighbours added speed | It helps only from the second night, and `larch-night` starts each night from the same evening. It remains the best candidate for the start |

## Other figures that moved

These were not traced. A wipe and its revert now cost a van 0.007 of a direct delta, where they cost under 0.0001, and the aim is 0.01. An absence of 300 nights costs 1.16, where it cost 1.01.
A day of single saves costs 1.12 times one batch, where a larger day cost 1.00.
