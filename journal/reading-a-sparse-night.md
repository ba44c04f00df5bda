# Reading a sparse night well

**Problem.** Every night measured for 0.1 had its data in memory. At two billion keys a van holds a fiftieth, and 0.4% of the keys change.
`examples/scale_model.py` keeps those proportions on a small store. In 32 steps it gave 0.1 2.3 reads and 14.8 KB read for an edit. Aged, and in four steps, it wrote 8.4 KB
with collection. [The results](figures-of-earlier-builds.md#on-an-aged-store) are kept apart.

## The model

A cap of a fiftieth of a small store is less than the process itself, and less than the reads in flight, which do not shrink with the model. So the
cache is cut between steps, and has room during one. A step is one pass in key order, so little is reused within it.
Each step is a new process, because the cache of nodes would otherwise hold all of the model's parents.

Two mistakes cost a run each. Seeded replicas share pages through hard links, which made the depot look warm. And with the depot as author, the van kept
each commit safe for it, which took a sixth of its processor and is no part of a real night.

## What was kept

**Parents apart from leaves** (54d3a07). On a store aged 30 nights in this layout, sorting each batch and merging neighbours took reads from 1.33 an edit to 1.15. The rule that
segments are sealed in the order of their numbers had to go, since one segment of parents outlasts several of leaves. They now stand in a queue.
Putting a new segment of leaves at its back, and not in front of the open parents, fails the test of two bulk writers.

**Lengths in memory** (the same commit). A block of 128 rows becomes a bitmap, one offset and the lengths of its live nodes. Reading every footer whole at its
first use would make a crew's day, with one edit in each segment, read 130 KB an edit. So a footer is read whole at its fifth miss.

**Merging across 8 KB.** The same store, with a step of 20,000 edits in 20 million keys:

| Gap, KB | 0 | 4 | **8** | 16 | 32 | 64 |
|---|--:|--:|--:|--:|--:|--:|
| Reads an edit | 1.23 | 1.15 | 1.09 | 1.04 | 0.97 | 0.92 |
| KB read | 9.5 | 9.4 | 9.5 | 10.0 | 11.5 | 14.6 |

We expected a wide gap to save a third on a slow disk. In an aged store the leaves of a batch lie in too many segments for that. [Wide gaps came later](#wide-gaps), with direct reads.

**A template under LZ4** (84db9d4). Bytes for a leaf of 4,000, then µs to pack and to unpack, best of three passes on a busy machine (`packings.rs` in ca54aef):

| | Reference | Cambridge parcels | WKB | Text | Random keys |
|---|---|---|---|---|---|
| Template | 1,526; 5.6, 2.1 | 1,621; 5.9, 1.6 | 3,252; 4.5, 1.9 | 3,600; 6.8, 1.7 | 1,943; 5.9, 2.2 |
| Template under LZ4 | 1,536; 6.6, 2.1 | 1,034; 8.9, 2.0 | 3,024; 10.7, 3.4 | 3,031; 20, 4.0 | 1,955; 6.8, 2.0 |
| zstd 1 | 1,760; 21, 9.3 | 977; 15, 6.4 | 2,909; 20, 8.8 | 2,186; 21, 9.3 | 1,978; 20, 9.3 |
| zstd, 16 KB dictionary | 1,620; 27, 7.2 | 919; 11, 5.1 | 2,866; 27, 8.2 | 1,832; 31, 9.1 | 1,789; 28, 5.7 |
| LZ4 | 2,701; 12, 3.0 | 1,642; 7.2, 1.5 | 3,267; 8.0, 2.3 | 3,129; 15, 3.3 | 2,994; 12, 2.9 |
| FSST, less its table | 1,920; 20, 2.2 | 1,343; 9.2, 1.2 | 3,260; 23, 4.4 | 2,043; 23, 2.4 | 2,053; 19, 2.3 |

An edit packs a leaf once and unpacks it twice. For real parcels that falls from 28 µs to 13, for 6% more bytes. The disk bounds the night, so a quick packing that is much larger loses.
FSST wins only on prose, and its table would be one object that many nodes depend on. Prose therefore still cost about 40 µs, and [got a packing of its own](packing-prose.md) later.

## What lost

**Handing the decoder's leaves to the writer** (`learn.rs` in ca54aef). For 200,000 cold edits in 50 million keys it took 67 to 68 µs an edit against 65 to 67, and 1 GB against 510 MB.
The decoder reads all of a block's leaves before it yields an edit, and touching that much new memory costs what the second unpacking did. The two already share the disk's read, through the page cache.
That step kept 3.3 to 3.8 of four cores busy without it.

**Unpacking one entry for the decoder** (3bc66f5). It saved about 2% in a profile, and nothing that timings could show, for a new method on every store.

## Direct reads

An edit read 10 KB, of which 5.7 were the pages around a leaf of 1.7. The kernel took 43% of the processor.

| Option | Verdict |
|---|---|
| Pad leaves so that none straddles a page | Not built. By arithmetic it saves 1.6 KB, and compaction would undo it |
| Direct reads with `pread` | Not built. A thread has one in flight, and a disk needs dozens |
| Direct reads with Linux AIO | 4.2 to 4.9 µs of processor a read in a small C program, against 10.5 to 11.1 for a hint and two cached reads. But `io_destroy` took 60 to 115 ms, which every command would pay |
| **Direct reads with io_uring** (b737cdd) | The same reads, with no such wait |

They are used only for a step's leaves, and only where `cachestat` says that the cache lacks them. Using them for all batches would keep a store that fits in memory from ever
growing warm. We cannot ask by a read with `RWF_NOWAIT`, because a miss starts the very read that we want to avoid.

With no page cache between them, the decoder has to hand its leaves to the writer after all. They wait packed, at two fifths of the memory that lost above. Only leaves under zstd
wait unpacked, since unpacking those costs 9 µs and not 2. On the same aged store, in alternating nights, bytes read fell from 10.1 KB an edit to 6.0.

We expected about 8 µs of processor back, and measured none: 95 to 106 µs against 93 to 99, on a machine too busy to show less than a tenth. Nor did keeping leaves unpacked show, on text or on features.
Reads rose from 1.15 to 1.20. We think that is a neighbour which the writer needs, and which used to come with the page. A long step takes about 150 MiB more.

### Wide gaps

Direct reads leave bytes to spare on a disk with few reads a second. The best gap is a read's time at the disk's rate of bytes, and neither is known.
Widening the gap whenever reads are slow would run away on a disk that is short of bytes. So two widths are timed in turn (2823960), and only on a disk that has proved slow.

At 20,000 reads a second the best nights took 0.5 to 0.6 reads an edit, against 0.9. But a turn is short, and other work on the disk or the cores upsets its timing:
two nights of six stayed narrow. It has not been tried on a real slow SSD, or on an idle machine.

## Wrong guess, and what is left

We expected parents to stay cached once they lay apart. They are about a 35th of the store, so they do not fit in a fiftieth, and a pass in key order evicts each before its next use.
Most bytes that are not leaves are parents, which only fewer steps or [patches](nodes-as-patches.md) can reduce.

The processor is now the bound, and its profile is flat. The kernel has two fifths, the delta's model about a tenth, BLAKE3 6% and packing under 5%.
Page faults are 8%, partly because a van gives memory back quickly. No one change that we could find was worth more than that.
