# Single saves and the log's rotation

**Problem.** One save in 240 took 7 ms, to redb's 0.8. It started a new log: 4 MiB of zeros, and seven syncs.

**Bytes are not the cost.** A save writes about 17 KB, so writing nodes as patches looked like the way. A test of the disk
said otherwise (medians of 1,500 writes, each with its sync, taking turns):

| Write | µs |
|---|---|
| 600 bytes over zeros | 100 |
| 17,000 bytes over zeros | 104 |
| 20 KiB over zeros, with `O_DIRECT` | 101 |
| 17,000 bytes appended to the file | 263 |

Patches would only have made rotations rarer, and would have tied dead nodes to live ones in collection and repair. They were
not built. The zeros are needed, but no save has to wait for them.

## Options

Times are medians on a shared machine.

| Design | The save that rotates pays | Verdict |
|---|---|---|
| Fill the whole log at rotation | 6 to 7 ms at the 99.9th percentile | The start |
| Grow it 256 KiB at a time; the footer shares the old log's sync; overwrite `head` in place | 1.5 to 1.8 ms | Making the file was half of that |
| Also make the file in an earlier save (db7513a) | 0.6 ms, and 0.5 to 0.9 for the earlier one | Kept |
| Fill the whole next log on another thread, 128 KiB to a sync (cb05f7f) | as above, with no earlier cost | Reverted |

On the shared machine the thread seemed to win: the mean save was 14 to 32 µs above the median, against 28 to 83 without it.
On an idle one it gained nothing, so the simpler design stays.

Overwriting `head` needs two copies, since one may tear. That also lets either rot. A copy that cannot be *read* is still an error:
after a crash the two may differ, and a passing read error would then choose the older log while the newer stayed on the disk.

## Result

`larch-bench replica` on an idle machine with 32 AMD EPYC cores: the median of three runs, and their range. The start and redb
are from one sitting, and the other two took turns in a second. Those two also have a new node cache, and pack inner nodes.

| | The start (6114644) | Kept (c470bb2) | With the thread (cb05f7f) | redb |
|---|---|---|---|---|
| 5 million keys: saves/s | 2,815 (2,751 to 3,199) | 3,054 (2,584 to 3,238) | 3,077 (2,732 to 3,389) | 2,569 (2,394 to 2,966) |
| Their 99.9th percentile, ms | 7.0 (6.3 to 7.7) | 1.6 (1.5 to 1.9) | 1.5 (1.3 to 1.7) | 0.70 (0.61 to 0.84) |
| The worst, ms | 21 (19 to 22) | 15 (3.1 to 15) | 2.4 (1.7 to 5.9) | 11 (9.5 to 14) |
| 16 threads: saves/s | 4,762 (4,576 to 4,872) | 4,702 (4,004 to 5,165) | 4,867 (4,411 to 5,371) | 2,470 (2,241 to 2,731) |
| Their 99.9th percentile, ms | 13 (12 to 16) | 6.6 (5.5 to 34) | 20 (14 to 49) | 103 (101 to 106) |
| 10,000 keys: saves/s | 3,464 (3,424 to 3,651) | 3,804 (3,533 to 4,192) | 3,881 (3,844 to 4,004) | |
| Their 99.9th percentile, ms | 7.0 (6.6 to 7.1) | 1.3 | 1.3 (1.2 to 1.4) | |

**The tail is a quarter of what it was, but the rate did not improve.** The second sitting was the faster: in the first, the code
with the thread made 2,711 (2,285 to 2,716) saves a second. We expected to gain 10%. The median save became 4 to 50 µs slower
over the same commits, and the profile is flat: no function of Larch's takes over 6%. About half of a save is its sync. The rest
is hashing and encoding four nodes, 16 `flock` calls and six writes. We did not find the cause of the rare waits of 15 ms and more.
