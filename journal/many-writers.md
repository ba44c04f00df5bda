# Many small writers

**Problem.** 64 threads that each saved one key shared a sync, but made about a sixth of RocksDB's saves. The thread that led a group rewrote the path to the
root once for each save, on one core, because each caller gets a version back and each save can be undone. The disk then waited for the processor, and the processor for the disk.

## What a caller gets back

| Option | Verdict |
|---|---|
| A version for each save, as in 0.1 | That is the cost |
| The same, worked out only if the caller looks | HTTP returns the root of every save, so it would always look |
| Log the edits, and build the tree later | RocksDB's design. It breaks promise 1, and a save could not name its root |
| **One version for a round of saves with no key in common** | Kept (d793cab). To each caller it looks as if the others had gone just before |

Only the last was built. Two saves of one key go in different rounds, so that each version shows its own write, and an `ETag` is right. So a single hot key is
no quicker than before. A guarded save goes alone and first, when its guard is most likely to hold. If a round fails, each of its saves is tried alone.

A move for each save would have cost two small trees and two changes of the catalog. So a round is one move, which lists each save's keys. Undo
takes the last list off it, and only then works out that save's change. Trimming used to compare only a move's versions before it
swapped it, which would have brought back a save that was undone meanwhile. It now compares the whole move.

## Keeping the cores and the disk busy

- A round of eight edits or more is rewritten on up to four threads. They are a pool of their own, since in the global one a small save would wait behind a merge.
  A caller that is itself in a pool reaches them through a plain thread: while it waited it would run its own pool's next job, which may be a save to this branch.
  At first such a caller rewrote the round itself, which we took to be safe. But small saves can add up to a job that the tree shares among the current pool,
  and saves of 100 keys from a pool of 32 threads then hung.
- The leader frees the branch before its sync, and the next group builds on what it appended (c3a8dca). The log keeps a prefix, so
  a later commit is never durable without the earlier. Guards may be the caller's code, so a group with one waits for the sync as before.

## Result

2.4 times 0.1's rate, and 0.41 of RocksDB's against an aim of 0.7 ([the figures](figures-of-earlier-builds.md#single-saves)). The three changes were
measured together on the idle machine. On a busy one their separate effects were lost in the noise.

**We expected 55 µs of processor for a save, and it takes 128.** Scattered keys share only the top of the tree, so each still costs a leaf and one or two parents. At that cost four cores
could make 31,000 a second, which is just the aim, and the writers keep only about 2.3 busy. The profile is flat: hashing is 6%, allocation 10%, and waking threads
15%. Going further means fewer nodes for a key, such as leaf patches inside parents.

## Values of 4 KB

Each value had a lookup and an append of its own. The pieces of 16 values now share both, and an import went from 84,000 to 148,000 keys a second.

- Batches get a trial of packings, and at first it chose to take the numbers out of prose. That saved 3% of the disk, and the import was about a third slower. Pieces now always get zstd.
- zstd is still over half of an import's work outside the kernel, so LZ4 was tried (3a9bfa1), where it was at most a quarter larger. On this prose it leaves 0.84 of the bytes to
  zstd's 0.61, so its trial seldom chose it, and it was removed. We had guessed 0.71 for zstd, from a store's size with its reserve counted in.

## A commit that diffed twice

Saving and committing a clustered day took half as long again as in 0.1, though a scattered one did not. Clustering had nothing to do with it. That row
runs second, so its branch has commits pending, and the search for put-backs then diffed the saves before the seal diffed them again. One diff now
serves both (4e085e6). A tenth remains. The search itself is the only step that 0.1 lacks, but it was not timed apart.
