# What separate machines showed

On one machine every large night was bound by the processor, so nothing there said whether the links stay full. The current
figures are in [the docs](../docs/evidence/night.md). These are the things that went wrong on the way to them.

## Sizing

A van needs about a core to keep up with its link, and the machines had 24 GB of disk. 800 vans at 10,000 edits would have needed
800 machines and data so small that a tenth of all edits collide. So there are two kinds of night: 800 vans with a small day, for
fan-in and faults, and fewer vans with the real volume. The whole fleet's day came from 32 vans of 250,000 edits. That is unfair to
Larch at the start, since no step can be made until a 4 MB upload ends, and fair to it in the download, which is the night.

## The import filled the disk

100 million rows on standard input filled 24 GB, though they take 7 GB once stored. The sorter's file was uncompressed and was kept
until the save ended. It is now compressed and given back as it is read; see `sorting-imports.md`. We had tested large imports only on a
disk with room to spare.

## Retention broke the chain, and every van fell back to comparing trees

In the first night of 8 million edits the vans stopped at the sixth step of 32. The depot's disk was filling, so retention kept only the
newest mainline or two. The encoder runs a step or two behind the merger, and the mainline that it was to encode from had gone. The depot
published a head with no delta, and each van threw away the steps that it had queued and began to compare trees, at five times the bytes.
Nothing was wrong with any answer, and no test had failed: the fallback hid the fault.

Retention now keeps every mainline from the published head on, and a van applies the steps in hand before it falls back. An earlier, dense
night had shown the same thing for stored deltas, which now stay six hours unless the disk is filling. Both allowances were shares of the
store's size, chosen with a 140 GB store in mind, and neither had been tried where a night is a large share of the data.

That night also had vans collecting after every step, because a step wrote an eighth of their store. They now wait for a third while mainline is
moving. A step of 250,000 edits cost a van about 21 s of CPU before, and 17 s on average after.

## A follower took itself for the leader

With 800 vans, depot-8 left the shared chain within two seconds, in both of the first two nights. The furthest depot leads, and a depot judged
the others by the heads that they had published. But a follower replays steps that the leader has merged and not yet encoded, so it can be
ahead of everything it has heard. Two leaders are harmless to the result, and they cost time: the chains rejoined in one step of 79,000 edits,
which vans could not begin to apply until they had all of it.

The direct fix was to tell other depots of each merge at once. It changed a message just after the format was frozen, so it was taken back
(0de8808, f57a12d). Instead a depot counts another as its equal if that one has what it had itself 8 s ago. In the later nights that we traced, the
depots made the same steps unless a fault parted them. We did not repeat the night with no fault, so the gain in time is not measured.
That rule went when leaders began to announce their steps: see `step-sizes.md`.

## A new depot fetched the founding import twice

Depots that were seeded from a local import took far longer to clone than vans. We first blamed the 800 admissions that were streaming past, and did
find that each one rehashed the whole roster, but it happened again with 30 vans. A new depot asked for commits as soon as it saw a mainline that it
lacked, so it fetched the import as a commit, against an empty tree, and then again as mainline. It now takes mainline first.

## The full fleet after all

We had ruled out 800 vans at the real volume, because a van needed more than a core. Larger steps and a cheaper decoder brought it to 37 µs an edit, which is half a
core at the rate of one link. So it fitted on 808 machines, 800 of them with one core: 574 s at the 99th percentile, 1.05 times its bytes. The slowest machine
was still bound by its core, and took 733 s.

Two things showed only at that size. Holding back decoding in favour of steps, which had cured 400 vans, starved the merge at 800 (`step-sizes.md`). And many vans
left their first depot in the opening seconds, taking a crowded depot for a slow one. That cost no night that we can see, and we left it.

## Depots filled their disks

The third of a series of fault nights never ended. The depots had 8 GB disks and 1.5 GB of live data, and held 7.3 GB after a collection; the runner died with
them, and we did not find what held the space while we had the machines. Retention shrinks as a disk fills, so something else held those versions.

From the code, the suspect is lending. A depot that compares ledgers with another asks for its roots, and the lender then kept that whole mainline for ten minutes,
whatever its disk had left. Depots that have parted compare ledgers at step after step, and with 4% of the keys edited each version is a large share of the store. A request
for the ledger alone now pins nothing.

No machines could be had at first, so we shrank the series onto one: 20 vans, 2 million keys, the same 4% of them a night, and four depots with 800 MB each. The old build's fullest
depot peaked at 380, 438, 526 and 646 MB, and was full in the fifth night. The new one passed six nights in one run and seven in another. Its fullest depot still peaked at 736 MB, so we looked
at what it held at rest: 416 MB with no old versions at all. That is the live data, the founding import, which by then shares almost no leaf with it, and the changes, which a depot keeps by design.
The rest of the peak is what a depot writes between two collections.

We took that for the end of it, and were wrong. Back on separate machines the series got through the night that had failed, and one depot filled its disk in the fifth. It had been
paused the night before, had caught up just before that night ended, and so began with 7.0 of its 8 GB used. A collection started within 10 s, but it took 12 s beside the merging, which wrote
faster than it freed. Run alone, it freed 2.9 GB in 5 s. So nothing was pinned this time: nothing made the writer wait for the collector.

Now a step that might not fit waits for a collection, on depots and vans. With 600 MB for each depot, one run each:

| | Fullest depot in each night, MB |
|---|---|
| Collect only beside the steps | 405, 527, full |
| Wait if the step itself might not fit | 379, 526, 593, 587, 588, full |
| **Wait if it might leave under 128 MiB** | 389, 446, 492, 496, 530, 546 |

The middle rule let small steps hover at the brim, where arriving commits and the collector's own copies used up the rest.

## The fault nights

99th percentile, one run each, with 8 depots. The first series is from before vans left a slow depot and depots rejoined in steps.

| Fault | 800 vans × 250 edits, 0d0577b | 100 × 10,000, 9bb1427 without the changes just before it | 30 × 33,333, 4067433 |
|---|--:|--:|--:|
| None | 25 s, with no saves or `gc`, at ce93613 | 80 s | 75 s |
| The leader loses power | 40 s | 82 s | 81 s |
| The sites split | 91 s | 85 s | 94 s |
| The leader pauses, and a disk is slow | 101 s | 81 s | 85 s |
| A tenth of the vans lose power | 44 s | 105 s; **failed**, on the full disk above | 94 s |
| A depot is destroyed and replaced | 45 s | not run | 80 s; **failed**, see below |

The last series has the same day, disks and faults as the one before it, and fewer vans because no more machines could be had. Its fifth night began with the same depot
at 6.3 GB, and it peaked at 7.2.

Its sixth night failed on our own mistake. Every van had the day, but the runner stopped the founder 12 s after its vans had left, while the replacement was still cloning from it: a clone's
bytes do not cross the runner's links, so it took the depot for idle. The clone was left unfinished, and refused reads as it should. We ran that fault again with depots that stay 100 s,
on the next fleet, and it passed. That night had no saves and no `gc`, so it was less strict.
On one machine, at 37ecd70, the fault then passed its one run with 84 saves and 29 runs of `gc`, one of which ended on the founder during the 5 s clone
(`larch-fleet --vans 12 --depots 3 --keys 5000000 --edits 10000 --round-trip 50..600 --congestion steady --save-every 5 --save-for 30 --gc-every 15 --faults replace-depot --fault-at 3 --fault-for 5`).
Serving a clone is not cheap: the busiest depot spent 275 s of processor that night, against under 100 in the others.

## Three links for the whole fleet

Random values give a day's bytes with a tenth of its edits, so five vans fit on two cores. We asked for 168 machines and got 156, which made 745 vans. The links were the kernel's
(`link-shaping.md`). We expected the work on sharing and on steps since 0.1 to shorten the night. It did not: 292 s at the 99th percentile against 275, one run each.

**Far vans are still the tail.** The share of their three links that they filled, in each 10 s from the start:

| | 1st | 2nd | 3rd | 4th | 5th | 10th | 20th |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.1 | 0.09 | 0.32 | 0.46 | 0.54 | 0.64 | 0.75 | 0.84 |
| e835d0d | 0.13 | 0.39 | 0.37 | 0.51 | 0.64 | 0.78 | 0.84 |

They take minutes to get up to speed, which slow start alone does not explain. The cause was the kernel's BBR: see `far-links.md`.

**The same day took 4% more bytes.** The leader made 14 steps against 9, but a night in which it made 24 took no more. It follows the conflicts. With 8 vans of 5,000 random values on one machine, c7e0c41 downloads 271 KB
more than 0.1 for 2,040 conflicts, and 36 KB more for 216: about one value each. It is each conflict's base: see `conflicts-on-the-wire.md`. A sparse day hides it.

**The machines were too small to be fair.** Vans spent 56 s of processor against 46, on machines that were already 85% busy. With 0.1, the median near van took 198 s on the idlest quarter of the machines and 210 s on the busiest.

**A night failed.** At 567720e, with the leader paused for 30 s, 12 vans at 600 ms were unfinished when the limit of 420 s came. Nothing was wrong or lost. The five that we traced had stopped sharing at about 125 s, with their neighbours
still linked, and were fetching the rest over one link. A van tests again, after a minute, whether its neighbours add speed. From the code, one wrong verdict on a lossy link then switched them off for four minutes.
Since c7e0c41, neighbours that have served a term get a second trial. The same night on that build passed, in its one run: 301 s at the 99th percentile, and 333 s for the worst van.

## Left as it is

- **Short nights.** A start and an end of 8 to 12 s do not shrink with more links. Three links gave 0.65 of the one-link night with 60 vans, 0.48 with a day of 3 million edits, and about 0.4 only on a whole day.
- **Three links with 800 vans, on parcels,** would need 800 machines of four cores.

For slow depots and the end of a split, see `slow-depots-and-splits.md`.

## Standing in with one machine

After the work in `far-links.md` we could get no machines, so the same day's bytes went to 45 vans on one. The figures are in [another entry](three-long-links.md#nights-on-one-machine). They say that the links are now full. They say
nothing about 800 uploads at once, or about disks. It took three tries.

- **The first ran out of memory.** The replicas were on a disk in memory that claimed all 126 GB. Each step of so dense a day rewrites the whole store, and a van with steps to apply collects only when its
  disk is filling. So each grew to about five times its data.
- **That run also starved.** Beside a load of 150, `nice` was not enough: links were a third to half full, and the leader made 17 steps. In a cgroup with the top weight it made 6 to 8, and they were full.
- **The second filled a disk of 66 GB** at 225 s. Each van judges the room for its next step alone, and 45 shared that disk. Running `gc` every 15 s cured it, for both builds.

A split showed a cost that the guard on bytes cannot see. The six vans at the seams took 90 s longer with the same bytes. We read that from their timelines: each followed its own depot's steps to the end,
and one neighbour followed another's. We did not try moving them to one chain once the depots have met.

The processor figures leave those collections out. During 0.1's night the machine's load passed 500, and its near vans filled only 0.8 of their links where separate machines gave 0.95. So some of the gain at 50 ms may be noise.
At 600 ms, 0.1 filled 0.70 to 0.86, as it had there.

## The nights of 745 vans, in figures

Five vans shared each of 149 machines with two cores. `the-whole-fleet.md` has the runs that replaced these.

| | 0.1 (cd4d6d8) | e835d0d | c7e0c41, the leader paused | 0.1, a tenth of the vans unplugged |
|---|--:|--:|--:|--:|
| Night: median, **99th percentile**, worst, s | 212, **275**, 293 | 237, **292**, 303 | 242, **301**, 333 | 240, **309**, 316 |
| 99th percentile over what its bytes need | 1.51 | 1.55 | 1.59 | 1.70 |
| Median at 50, 200 and 600 ms, s | 201, 210, 257 | 219, 224, 264 | 222, 230, 275 | 227, 233, 274 |
| Last edit in mainline, s | 37 | 38 | 38 | 37 |
| The median van's download, MB | 135 | 141 | 141 | 135 |
| The worst van's bytes [over direct](../docs/evidence/night-costs.md) | not measured | 1.09 | 1.09 | 1.05 |
| A van's processor (median), s, and peak memory (worst), MB | 46, 448 | 56, 456 | 57, 448 | 51, 427 |
| The busiest depot's processor, s | 249 | 231 | 218 | 249 |
