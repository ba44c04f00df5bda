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
| Also make the file in an earlier save (db7513a) | 0.6 ms, and 0.5 to 0.9 for the earlier one | A better tail, but a mean 28 to 83 µs above the median |
| Fill the whole next log on another thread, 128 KiB to a sync (cb05f7f) | as above, with no earlier cost | Kept: the mean is 14 to 32 µs above the median |

Pieces of 256 and 512 KiB held saves up for longer in most of four rounds. A log with no spare still grows as in the second row.
The simulated disk runs the thread's job in place, so the crash tests reach each of its operations.

Overwriting `head` needs two copies, since one may tear. That also lets either rot. A copy that cannot be *read* is still an error:
after a crash the two may differ, and a passing read error would then choose the older log while the newer stayed on the disk.

## Result

`larch-bench replica`, 6114644 against the code just after cb05f7f, three alternating runs on an idle machine with 32 AMD EPYC cores.
The second commit also has a new node cache and packs inner nodes.

| | Before | After | redb |
|---|---|---|---|
| 5 million keys: saves/s | 2,815 (2,751 to 3,199) | 2,711 (2,285 to 2,716) | 2,569 (2,394 to 2,966) |
| Their 99.9th percentile, ms | 7.0 (6.3 to 7.7) | 2.2 (1.8 to 2.3) | 0.70 (0.61 to 0.84) |
| The worst, ms | 21 (19 to 22) | 5.7 (3.9 to 10) | 11 (9.5 to 14) |
| 16 threads: saves/s | 4,762 (4,576 to 4,872) | 4,715 (4,513 to 4,818) | 2,470 (2,241 to 2,731) |
| Their 99.9th percentile, ms | 13 (12 to 16) | 24 (7.1 to 27) | 103 (101 to 106) |
| 10,000 keys: saves/s | 3,464 (3,424 to 3,651) | 3,319 (3,295 to 3,463) | |
| Their 99.9th percentile, ms | 7.0 (6.6 to 7.1) | 1.5 (1.3 to 1.6) | |

**The tail is a third of what it was, but the rate did not improve.** We expected 10% more. The median save became 4 to 50 µs
slower over the same commits, and the profile is flat: no function of Larch's takes over 6%. About half of a save is its sync. The
rest is hashing and encoding four nodes, 16 `flock` calls and six writes. The tail with 16 threads was worse in two runs of three,
and we do not know why.
