# One sync for a small commit

**Problem.** A durable save through Python took 1.2 to 1.8 ms of processor, twice DoltLite's. The same saves on a file system in memory took 0.34 ms.
So most of the cost came with the disk: each save slept in two syncs, and woke twice to cold caches. The second sync is that of `acknowledged`.
It exists because after a power cut, [a commit that has rotted looks like one that was torn](bugs/D32-rot-after-a-power-cut-looked-torn.md).

That record says that no fix with one sync can work. It is right that one sync cannot *tell* the two apart. But if the commit is written twice, nobody needs to:
a confirmed commit has two durable copies, and a torn one may be kept or dropped.

## Where the second copy goes

One `fdatasync` covers one file, so both copies must be in the log.

| Place | Verdict |
|---|---|
| Just after the frames, as a copy or as parity | The log grows twice as fast, and a lost end takes both |
| In the zeros ahead of the frames | Opening takes anything there for a torn write, and zeroes it with a sync |
| At a fixed offset beyond the log's end | A log may outgrow any offset, and its size is used everywhere |
| In `acknowledged`, with only the log synced | Nothing promises that one file's sync flushes another |
| **In the body of a frame, which its checksum leaves out** | Kept. Readers skip it by its length, and a collection drops it with the marks |

Only the last was built. Three details came from asking what one fault could still take in silence.

- **Two slots.** With one, a sync that is torn destroys the copy of the commit before, which may have no other witness.
- **A slot says how much was durable before it.** Otherwise a zeroed end of many commits would leave a copy that attaches to nothing, and the log would just look short.
- **The first sync after the mirror is laid takes the second sync too.** Any one stretch of damage that covers both copies then covers a frame that `acknowledged` vouches for.

A sync that does not fit a slot, the first after a failure, and the first of a newly opened store take two syncs as before. So does a process that makes under 16 commits, since the mirror's 128 KiB would cost it more than it saved.

**What is weaker.** `acknowledged` is still written, and reaches the disk within about 30 s. Until then, a power cut and damage to both copies lose the commit in silence. Before, that took damage to the commit and to `acknowledged`.
An SSD may well put two pages of one sync in one flash block, so the two faults are less independent than they were.

## A wrong turn

We first left out the mark after a mirrored sync, to save four system calls. Then the next process to open the store wrote one, even if it only read. Running the store's whole suite with a mirror from the first commit showed that. The mark stays.

## The rest of a save

A profile after that was flat. Two things were worth changing.

- **Python's main thread handed each save to a helper,** so that Ctrl-C could end the wait. It now makes a small save itself if the branch is free, and hands over only a save that would wait or seal a commit.
- **A save read the path that it had just replaced from the disk again,** to log which keys it had changed. The cache had dropped those nodes at once. It now keeps the last 32.

The system's allocator has a seventh of the samples. It stays, for [the reason](python-package.md) that it was chosen.

## Result

Milliseconds of processor for `branch[key] = value` among 200,000 parcels, a fifth of them to 20 hot keys. Each figure is one run of 1,000 saves, the builds taking turns, on a shared machine of 32 cores.
"All" also has [the new writer](a-pass-within-the-cache.md), as the mirror's row does.

| Load | Build | A depot | A van, which also logs its saves |
|--:|---|--:|--:|
| 105 | Two syncs | 1.18 | 1.77 |
| | The mirror | 0.79 | 1.06 |
| 160 | Two syncs | 1.67, 1.50, 1.43 | 2.11, 1.95, 1.77 |
| | All | 0.91, 1.00, 0.88 | 1.36, 1.16, 1.34 |
| 30 | Two syncs | 1.16 | 1.34 |
| | All | 0.41 | 0.56 |

Saving from a second thread, which needs no helper, took a tenth to a third less than from the main one. That stands in for the first of the two later changes. The second was not measured by itself.
The aim of 0.33 ms is not met. Nothing was timed on an idle machine.
