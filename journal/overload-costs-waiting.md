# Overload costs waiting

A depot that was offered more than it could merge [slowed down](bugs/X2160-a-depot-that-fell-behind-merged-ever-more-slowly.md). The aim is that it goes on at nine tenths of its best rate, in bounded memory.

Every figure here is one run, on a machine whose load was 65 to 150 from other work. So processor times are more trustworthy than rates.

## How it was measured

`benches/overload.py` gives three depots one core each, and 2,000 real devices five more. It checks every device and depot afterwards. Such depots merge about 400 commits a second at best, of 8 edits each.

| Offered | Build | Commits a second, until the last merged | Processor for a commit, ms | Most memory, MB | Most threads |
|---|---|--:|--:|--:|--:|
| 330 a second, from 3,000 devices | Before | 323 | 2.4 to 2.5 | 544 | 26 |
| 1,000 a second for 30 s | Before | 298 | 3.0 to 3.3 | 1,095 | 93 |
| | After | 366 | 2.5 to 2.6 | 819 | 71 |
| 4,000 a second for 12 s | Before | 199 | 4.1 to 4.6 | 1,237 | 518 |
| | After | 452 | 2.1 | 819 | 72 |

Before, the depots went over 40 s without a merge. The last row beats the best rate because a device that has waited delivers many commits in one call, and gets one push for them all.

Real devices take 3 MB each, so 20,000 did not fit. To see their effect on merging, a throwaway program sealed their commits straight into one depot's store, each on the mainline of its author's last merge. It merged ticks of 414 commits on 8 cores.

## The changes

### A limit on the inbox

`commits/backpressure.rs` keeps the inbox to two seconds of merging, at the pace of the latest ticks. That also puts merging before decoding, with no priorities of threads: once merging falls behind, decoding stops.

| Option | Why not, or why |
|---|---|
| A fixed count, as before | It is either too large for a slow depot or too small for a quick one |
| Reserve room before asking a van for a run | A van on a dead link would hold the room. So room is checked before the request, and again before decoding |
| Let the slowest depot set the fleet's limit | One slow depot would then throttle all |
| Count only the commits that can merge | That means sorting the inbox, which is the cost to avoid |
| **Count only the commits of the last ten seconds** | Whatever they wait for, stuck commits stop counting, so there is no deadlock |

At night mainline is paced for the vans' links, and a long inbox is no sign of overload. So a step resets the limit to its greatest, 10,000 commits.

**By itself the limit did not raise the rate.** With 3,000 devices and 1,200 commits a second, it gave 220 against 252 without it. It cut the most threads from 518 to 128 and memory from 1,638 MB to 1,120, and a merge came every few seconds.
Devices waited at the depots for over a minute, hung up and dialled again, which may be what held the rate down. With 2,000 devices, the limit alone gave about 370 a second for the 90 s that we watched.

### Each commit is searched for only as far back as its own ledger

We expected the reviews and other readings of the inbox to be the cost of merging. They were about 1% of a profile. The cost was that the oldest ledger in a tick set how far back the whole tick was searched.
Every key then had earlier writers, and was replayed, and every recent commit of the tick's authors was unpacked to look for twins. Among 20,000 devices, some device has always been away for long.

`earlier_writers.rs` first asks whether a key's one write had seen all its earlier writers, and searches only the tiers that the write's ledger lacks. If so, it stands as it would in a step of its own. Any other key takes the full search, as before.

| After so many commits | Processor for merging one, µs: before | After | Elapsed: before | After |
|--:|--:|--:|--:|--:|
| 17,000 | 411 | 322 | 280 | 224 |
| 33,000 | 556 | 426 | 379 | 312 |
| 50,000 | 740 | 453 | 473 | 349 |
| 66,000 | 933 | 529 | 484 | 394 |

Both ended with the same root. Storing the commits, which had not changed, was a fifth quicker in the second run, so part of the gain is a quieter machine.
With chains of eight pending commits from each device, there was no clear gain: 345 µs against 312.

We considered a table in memory of each key's last tick. It would answer without reading the index, but a wrong entry would give a wrong merge.

### Smaller changes

These were measured only together with the others. Each share is from a profile.

- Each tick compares ledgers three times over all the commits that are in no tier, which was a third of its serial part. So while it ticks, a depot now makes a tier after 2,048 commits, and not only every 5 s.
- Joining small steps took 7% of an overloaded depot. It now waits until the inbox has had room for ten seconds.
- Runs have cores of their own, so that a device's commit never queues behind a van's day. Short lookups queue for one thread more than there are cores.
- The tasks that read the whole inbox pause for longer as it grows, and callers that want the same reading share one.
- When some commits of another depot's run name a ledger that is not here, the others are stored first. They may be what that ledger's recipe lacks.

## Where a commit's 2.5 ms go

This is the first row of the first table, on the leader. It has a third of the devices.

| Work | Share |
|---|--:|
| Pushing slices to its devices, half of it the strong codec | 18% |
| Merging | 17% |
| Encoding and joining steps | 15% |
| Links, and their tasks | 14% |
| Decoding and checking commits | 12% |
| Storing them, mostly in folding the catalog | 5% |
| Packing them for other depots | 3% |

In a night of commits with 875 random values each, a commit cost each of four depots 40 to 48 ms. About a quarter was decoding and storing it, and a tenth was passing it on.
For 800 such commits and 20,000 small ones, that suggests about 25 s for all intake. So it is little of the 826 s that the busiest depot spent on the whole fleet's night.

## What still stands in the way

- **A commit costs 2.1 to 2.6 ms, where the aim is 1.25.** No one part is over a fifth of it.
- **Merging is about 0.4 ms a commit of elapsed time,** over half of it on one thread. So 8 cores can merge about 2,500 a second from 20,000 devices, if they do nothing else.
- **A merge still reads the whole inbox,** and so does each new view. The limit keeps that small, except for commits that are stuck or held. With 20,000 stuck, a tick took 0.29 s in place of 0.09.
  Reviewing only a step's authors would end that, but needs an index of the inbox by author, and a proof that it holds the same commits.
- **A depot of one core takes up to 820 MB,** against 540 with no overload. We did not trace the difference.
- A key that several of a tick's commits write is still searched as far back as the tick's oldest ledger.
- Eight depots at 1,650 commits a second were not run here, and neither was one slow follower among sound depots.
  Two later runs, at a load of 130 to 280, merged only about 160 commits a second. Their depots kept up and their ticks were small, so we think that the devices lacked the processor to overload them.
