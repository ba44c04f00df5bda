# One pass by key range

**Problem.** At 300 million keys a van and a depot are slower than their links. A van decoded a window of blocks on one pool, and wrote them in rounds on another.
Threads waited for one another at each level of each round, and each leaf crossed between threads.

## Seams

A prototype gave each thread one block, from disk to disk. It needed blocks that name their ranges and end in wide gaps, and it was a second writer.

| Option | Verdict |
|---|---|
| Blocks that end in gaps | Not built. Dense edits have no gaps, and steps that exist would still need the old writer |
| Threads write leaves, and one round writes all parents | Not built. Parents are up to half of a sparse step's bytes, and would be read twice |
| **Each range writes what it alone decides, on every level** | Built, in `tree/src/write/seams.rs`. It needs nothing of the wire |

The writer already divided a level among tasks at cuts that are sure to stay firm. A range now finds the first and the last such cut among its own nodes, and rewrites what lies between
with the same code. The changes outside those cuts wait, and are applied with those of its neighbours. A flood of inserts in one place has no such cut, so it all waits, and is then shared among threads as before.

## What each change gained

`benches/night.py --keys 150000000`, on an idle virtual machine with 32 AMD EPYC cores. A van takes 600,000 edits in the same six steps. Each row is a comparison of its own,
with three alternating runs of each build.

| The van | Before: s | After: s | Before: µs an edit | After: µs |
|---|---|---|---|---|
| Ranges, hashing in lanes, and finding ranks in packed nodes | 15.8 to 18.1 | 17.9 to 18.2 | 66 to 76 | 66 to 81 |
| Those, and the three changes to reading below | 17.1 to 18.1 | 13.8 to 15.1 | 69 to 76 | 64 to 71 |

**Ranges alone gained nothing.** We expected about 15 µs. The three changes in that row were not timed apart. The disk's counters, second by second, showed two faults, and we guessed a third:

1. All of a short step's ranges read at once, and then all computed at once. Now three read at a time.
2. One slow turn of 4,096 leaves made a quick disk count as slow, and wide gaps then cost 3 s. A disk must now be slow for eight turns of twice that. An edit reads 4.1 KB, against 5.2 to 7.4.
3. Eight threads with 256 reads each overfill the disk's queue. Each now keeps 64 under way while it works on those that have ended.

On a depot the ranges first read 16 KB an edit, against 5.9. Its leaves were cached, but the gaps between them were not, so whole runs were read again. The cache is now asked about the leaves themselves.
The depot then took 14.5 to 17.0 s, against 14.2 to 17.0: no gain. Half of that time is decoding commits, at about 500 MB/s of small reads.

At [300 million keys](figures-of-earlier-builds.md#what-a-night-costs-a-van), against 0.2, a van is about 1.35 times as fast, and 1.6 times on one step. A depot is slower: 34.5 to 40.7 s against 33.
Its two slow runs made the fewest steps and kept the fewest cores busy, so we suspect the new wait for larger steps. We have not timed that apart.
On 25 million texts or outlines a depot spends 6 to 30% more processor, which we have not traced.

**One pool thread for `put`.** On 32 cores, `larch put` takes 8.2 ms against 0.2's 10.3, as medians of 120 alternating runs. Starting the pool at the first large job would
need a check at every use of rayon, and one that was missed would bring back the panic of A36.

**Hashing in lanes** had been [taken out](cost-of-an-edit.md) because roots rest on it, and not every processor can be tested. Each process now checks it against the library before its first use, and falls back on the library.

## Not built

| Idea | Why not yet |
|---|---|
| Direct writes | Writing was 2.4% of a van's profile. The next step also finds the last one's parents in the cache |
| One sweep for all commits' old values | It needs commits to be decoded together, and they arrive apart |
| Collection that follows what was replaced | A replaced node may still be reached from a branch or a kept version, so a list of them does not say what is dead |

A range's memory was [later kept](closing-the-gap-to-the-prototype.md) between steps.
