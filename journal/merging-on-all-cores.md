# Merging a step on all cores

## The problem

A depot gets the whole fleet's day within seconds, and merges it in steps of up to millions of edits. Profiles showed three costs
outside the tree's writer:

- One thread merged the commits' changes, probed the index and settled every key, and the writer waited for it between batches.
  That was 4 µs an edit, so no number of cores could pass 250,000 edits a second.
- A run of the index was a tree with an entry for every key, and each new key was looked up in every unseen run.
- A step of one commit had no run, so later keys were looked up in that commit's own two trees. The night starts with small steps.

## The pass

Each commit has a cursor with a share of 48 MB. A round refills the cursors in parallel, and takes every write up to the lowest
key that any of them has stopped at. The writes are sorted in parallel and cut into parts of 256, and each part is probed and
settled as one task. The results stream into one run of the writer, which works on the batch before.

| Option, not built | Why not |
|---|---|
| Split the keys by sampling, and give each range to a thread | Every range opens two trees of every commit, so with 800 commits a range must hold about 50,000 writes, on each of 32 threads. Counts also say nothing of large values |
| Keep a diff open for each commit | A diff reads up to 2,048 leaves ahead, so memory would follow the number of commits. A cursor keeps only a key, and starts again from the roots |

## The index

A run is now pages of 256 writes in key order: a 4-byte fingerprint of each key, and its commit's place in the run. A part of a
step seeks the pages that its keys fall on, and tests every fingerprint there against a bit set of its own keys. A match is checked
against the commit's change, so a false one costs a lookup and cannot change mainline. Steps of one commit have a run too.

A Bloom filter over the night was considered. It says that some commit wrote the key but not which, so each real collision would
still probe every run. Pages in the order of hashes would have every batch read every run whole.

200 steps of one commit of 500 edits, then one of 600 such commits, on 5 million keys. CPU an edit in µs, three alternating runs
on 4 cores of a busy machine. "Before" also has the serial pass.

| | Before | After |
|---|--:|--:|
| The 200 small steps | 74 to 80 | 40 to 53 |
| The large step | 118 to 137 | 10 to 13 |

## Figures

A driver put 161 commits of 10,000 edits, all made on one mainline of 20 million keys, in a depot's inbox, and timed steps of 1, 10,
nine times 1, 140 and 1 commits. Both builds have the tree and store of 89ee212; "before" has the history layer of 6114644. Times are
milliseconds, as the median and range of three alternating runs on an idle 32-core AMD EPYC, with the store in a memory file system.

| Step | Workload, cores | Before | After |
|---|---|--:|--:|
| The first commit | scattered, 8 | 93 (92 to 173) | 101 (94 to 105) |
| | scattered, 32 | 111 (103 to 190) | 120 (107 to 127) |
| | clustered, 32 | 39 (36 to 89) | 39 (38 to 48) |
| 10 commits | scattered, 8 | 597 (536 to 1,799) | 448 (439 to 462) |
| | scattered, 32 | 718 (668 to 799) | 587 (584 to 618) |
| | clustered, 32 | 289 (279 to 305) | 150 (143 to 175) |
| 140 commits | scattered, 8 | 8,984 (8,635 to 14,791) | 2,813 (2,792 to 2,929) |
| | scattered, 32 | 9,804 (8,878 to 10,362) | 3,460 (3,405 to 3,573) |
| | clustered, 32 | 6,398 (6,233 to 7,157) | 1,940 (1,873 to 2,147) |
| The last commit | scattered, 8 | 205 (204 to 363) | 135 (133 to 139) |
| | scattered, 32 | 304 (235 to 324) | 177 (158 to 181) |
| | clustered, 32 | 162 (158 to 163) | 71 (58 to 72) |

The large step runs at 500,000 edits a second on 8 cores. The calling thread's share fell from 4 µs an edit to 0.4. Memory peaked
at 660 MB on 8 cores and 840 MB on 32, with a cache of 256 MB. On a disk the large step took 11.9 s before and 4.1 s after, on 32 cores.

## One visit to each leaf

We first turned down handing the merge's result to the encoder, because a diff was only 4 of the 45 µs that a depot spent on an edit. That was with the data in
memory and several edits in each leaf. On a sparse, cold night a leaf was read and unpacked five times for each edit: to decode the commit, to merge,
twice for the diff (old and new), and once more for the encoder to find the key's rank. We suspected the new rules of merging too, but
for ordinary commits they cost nothing that we could measure against 0.1.

| Option | Visits | Verdict |
|---|--:|---|
| Encode from the commits' changes, and skip the diff | 3 | Not built. A commit's word for an old value may be false, and a contested key has no commit that holds its result |
| Cache the merge's leaves until the step is encoded | 2 | Not built. One window of the encoder is about 2 GB of leaves |
| Keep each edit's rank and old value until the step is published | 2 | Not built. That is over 1 GB for a step, and several may wait |
| **Look the edits up just before they are written, and stream them to an encoder that runs beside the merge** | 2 | It holds two rounds of leaves |
| Decode all commits together, in key order, inside the merge | 1 | Not built. A commit must be checked against its id before it may be merged or named in a step |

The encoder leaves its blocks on the shelf, and publishing adds the ledger and the conflicts. Nothing depends on those blocks: after a restart or any
failure the step is encoded from a diff, and a test holds the two ways to the same bytes, since depots must share one chain. An insert still costs the encoder a
read of its neighbours.

The gain was smaller than the first profile promised. That was taken on a crowded machine, where reading and unpacking took 28 of 146 µs. Run side by side,
with 10 million keys and a step of 40,000 on 4 cores, the old way took 97 and 102 µs, and the new 92 and 91. The new build also had other changes to the codec and the store.
A profile of it gives, in µs for each edit:

| Reading leaves to decode, cold | The model, decoding | Storing the commit | Merging and writing | The model, encoding | Other |
|--:|--:|--:|--:|--:|--:|
| 19 | 15 | 4 | 36 | 16 | 7 |

## What is still slow, and wrong guesses

- **32 cores are slower than 8.** They keep about 7 busy. The merge writes about 500 MB a second at any step size, so the disk was the
  first guess, but a memory file system gave nearly the same times. The calling thread is busy for a sixth of the time, which leaves the
  writer: it makes one round of 4,096 leaves at a time, and appends under one lock. That was not profiled on 32 cores.
- **The night's first commit gained nothing.** It has nothing to be checked against, and over 90% of its time is in the writer.
- **Sealing a commit did not get faster by writing its two versions at once** (7f5179e): 46 ms either way for 10,000 scattered edits on
  32 cores. Most of a seal is the diff, which reads two leaves an edit. To skip it, a save would have to record the old values, at a cost to every save.
- **A cloned depot has no runs** for the commits that it was cloned with, and looks keys up in each one's change.

## A van's branch

After each step a van moved its crew's branch onto the new mainline, which rewrites every unmerged edit: the cost of a one-commit step
above, for each step that went by before a depot took the commit. Keeping the branch's leaves where the step left them alone would
need a writer that joins subtrees. But once mainline has the commit, the move is free. So the branch rests a millisecond for each
unmerged edit between moves, and follows at once when its commits or saves change.

## Holding the decoder's leaves

The last repeated visit is from decoding to merging. We built the cure: each commit kept the leaves that it was decoded against, until its step took them (186c795).
These are µs for each edit, from three rounds of 20 commits on 15 million keys, cold, with four threads on a busy machine.

| Leaves held | None | 512 MB | All |
|---|---|---|---|
| Processor | 113, 101, 98 | 112, 100, 98 | 111, 100, 106 |

A profile showed why. Reading a leaf again from the page cache and unpacking it is about 1% of the work, and holding it costs nearly that in page faults. We had expected ten times as much.
So the leaf is read from the disk once and unpacked twice (d4e8ab7). A depot's page cache must hold the leaves of the commits that wait: about 7 KB an edit.

## Longer rounds

On 32 idle cores a step merged at about 100,000 edits a second. Each round of 3,800 leaves ends at the top of the tree on one thread, and a profile showed one thread
freeing the leaves for 1.4 µs an edit. So a round now has 1,000 leaves for each core, and they are freed beside the next (78d4d96). Eighty commits on 40 million keys, cold, in turn:

| | Before (7e8d331), two runs | After, three runs |
|---|---|---|
| The largest step, thousand edits a second | 50, 113 | 172, 129, 138 |
| The whole, s | 23.7, 18.5 | 15.1, 18.6, 18.2 |

Large steps gained, and the whole gained no more than runs differ. Every append to a segment still goes under one lock, which is the next suspect.

The second step, of 20,000 edits, took about 2 s in every run. We guessed that it queued in the thread pool behind the decoders' cold reads, and gave merging a pool of its own (31248e6).
On a busy machine the first three steps then took 2.5, 1.7 and 1.5 s in all, against 2.5, 1.9 and 1.3, so it was taken out. It was not tried on an idle one, and the cause is not known.
