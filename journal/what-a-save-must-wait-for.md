# What a small save must wait for

**Problem.** In 0.3 one writer had 0.35 of SQLite's rate, against an aim of 1. Sixty-four had 0.21 of RocksDB's, against 0.7, and were slower than in 0.2.

**Outcome.** Most of that loss is back. The two designs that come near the aims were tried, and each gives up something that Larch promises, so neither is kept.
[Write performance](../docs/evidence/write-performance.md) has this build's figures, and the method of those below.

## Why 64 writers had slowed

A stint needs to know which keys are saved for a second time. So since 0.2 a group's leader looked every key up before the rewrite. That was a batch, and batches keep no leaves.
Each leaf was thus unpacked twice, and the first time on one thread while the others idled. It was 15% of the processor's time.

- A group now reads through a view that caches its leaves, and shares the lookups among its threads.
- Twelve leaves were enough for a trial of packings, which often chose the slowest. A group now packs as a single save does.
- The whole group runs in the pool, and hands over from there. One system call wakes all its callers.

These were measured together. On a busy machine, runs differed by more than any one of them gains.

| Thousand saves a second, in each of three runs | 0.2 | 0.3 | 2fec3d6b |
|---|---|---|---|
| Parcels | 18.8, 19.3, 12.7 | 16.1, 15.5, 10.5 | 18.9, 20.4, 15.0 |
| Text | 16.0, 18.1, 11.3 | 11.8, 10.3, 7.9 | 15.5, 14.6, 12.1 |
| XML titles | 15.9, 15.0, 8.1 | 12.1, 10.1, 5.6 | 16.5, 13.6, 7.1 |
| WKB | | 14.8, 13.9, 12.2 | 16.8, 18.0, 16.0 |
| 4 KB | | 12.3, 14.2, 12.4 | 15.3, 15.0, 11.1 |
| GeoJSON features | | 10.6, 9.6, 5.6 | 13.7, 13.4, 6.3 |

Through HTTP no gain showed: 64 connections made 6,100 to 6,600 saves a second with 0.3, and 5,900 to 6,600 now. There the client and the server shared three cores of a very busy machine.

## The floor

A C program made only the system calls. Medians of 600, taking turns, on ext4 without a journal:

| Calls | µs |
|---|--:|
| As SQLite: one page, and a sync | 154 |
| 12 KB, written twice far apart in one file, and a sync | 178 |
| As Larch: 12 KB and a sync, then `acknowledged` and a sync | 312 |
| The same, with direct and synchronous writes | 306 |

So with two syncs, half of SQLite's rate is about the limit wherever the disk is most of a save.

## What was tried

[The patch](what-a-save-must-wait-for.patch) applies to c445100f. Each trial is turned on by an environment variable. Cells are medians of three runs, in saves a second, with the ratio to SQLite or RocksDB.

| | One writer: parcels | Titles | 64 writers: parcels | Titles |
|---|---|---|---|---|
| No trial | 1,650 (0.36) | 1,570 (0.47) | 18,200 (0.40) | 13,800 (0.31) |
| `ONE_SYNC` | 2,390 (0.52) | 2,060 (0.61) | 19,900 (0.44) | 12,900 (0.29) |
| `LOG_EDITS` | 2,530 (0.55) | 2,350 (0.70) | 42,000 (0.92) | 23,700 (0.53) |
| Both | 4,330 (0.94) | 3,290 (0.98) | 53,100 (1.16) | 25,900 (0.58) |
| `REHEARSE` | | | 16,300 (0.36) | 9,070 (0.20) |

**One sync.** The trial just leaves the second out, so it shows the most that any such design could gain. It fails [D32's test](bugs/D32-rot-after-a-power-cut-looked-torn.md), and every such design must.
The test wants a zeroed last commit to be reported as lost. After one sync that disk is the same as one with a torn commit, which must open. Writing each commit twice would mend the damage and not report it.
That is another promise, with another test, and its recovery was not built.

**Logging only the edits.** A group commits one record of its edits, and a thread puts 4,000 at a time into the tree. The benchmark's checks of every value pass. But such a save:

- has no root to return, and every interface returns one. A caller that asks for it waits for the tree after all;
- cannot refuse a key that is in conflict, or a full disk, unless it does some of the work that it put off;
- cannot be undone alone;
- must be applied before anything reads a branch's head, in any process. The table of heads is used in 39 files.

It could be a second kind of save, for programs that want no answer. On titles it still misses the aim.

**Rehearsing.** A caller that has to wait reads its leaf and packs the new one, and the group takes that by its hash. We expected it to fill the quarter of the cores that idles.
It cost a third more processor time for each save, and the cores were hardly busier.

The patch also has smaller tasks (`FINE`), fewer zeros ahead in the log (`NOZERO`) and spinning for the log's lock (`SPIN`). In five runs each on a busy machine, none left the range of the build without them.

## What is left

A group of 22 parcels took 1,370 µs on three busy cores: 405 for the leaves, 340 for their parents, 200 for routing and the levels above, 140 for the stint, 120 for the commit and 175 to hand over and begin.
No function stands out. Each key costs a leaf and a parent, which are copied, hashed, packed and written.
