# A pass that stays within the processor's cache

**Problem.** A van took 46 to 74 µs an edit, against an aim of 35. No function had a tenth of its profile, so we had taken the cost for instructions.
A profile by source line showed that much of it was waiting for memory. One allocator's load, one `memmove` and two lines of the delta's model took about 13 of 60 to 70 µs on a busy machine.

This was built in 55e04429, which was never released, and later carried over. The figures are that commit's, except under [Carrying it over](#carrying-it-over).

## What each change gained

The machine has no instruction counters, and its timings moved by a fifth. So these are counts for each edit from `valgrind --tool=cachegrind`, with a last cache of 1 MiB, on `apply_cost` with 2.5 million keys in one step.
Each row includes those above it. Cachegrind ignores prefetches, and runs the AVX2 code.

| Parcels | Instructions | Cache misses | Mispredicted branches |
|---|--:|--:|--:|
| 0.3.0 | 181,900 | 802 | 896 |
| **Lone leaves go 16 at a time,** from unpacking to packing, in place of 96 | 180,600 | 545 | 931 |
| **Templates in whole blocks,** in memory that each thread keeps | 162,700 | 518 | 739 |
| Writes gather in chunks that are used again | 163,000 | 481 | 747 |
| The model asks for memory early, and follows its echo only when it needs it | 164,900 | 479 | 761 |
| Inner nodes with fewer allocations, and one lock for many held leaves | 163,900 | 452 | 755 |

| Before, and after | Instructions | Cache misses |
|---|---|---|
| Text | 325,600, 299,400 | 1,156, 802 |
| WKB | 187,800, 174,600 | 1,027, 648 |

Of text's gain, 20,500 instructions came with the last row, which also lets **an edited leaf keep its Huffman code** five times in six. Its writes grew by under 0.2%.

The model's row looks like a loss, since it only hides waits. In profiles its two largest functions fell from 4.5 times the hash's time to 3.2, which is about 2 µs. About a third of that was one table of long words, which was
searched for every number although it was empty. Deltas of parcels, text and WKB are the same as before, byte for byte.

Padded blocks [had lost](closing-the-gap-to-the-prototype.md) when they were tried before. This time they are compiled for the processor's widest vectors, and allocate nothing.
Smaller tasks had also been tried. Alone they make more and smaller reads of neighbours, so only the leaves that need no neighbour go in small groups.

All together, a van took 480,000 edits among 120 million parcels, in five steps, on an idle virtual machine with AVX2. These are three alternating runs.

| | Seconds | µs an edit | Peak MiB |
|---|---|---|---|
| 0.3.0 | 8.7, 8.9, 11.6 | 49.7, 51.9, 68.3 | 509 to 529 |
| With the changes | 8.6, 8.5, 10.1 | 45.4, 44.8, 53.1 | 504 to 532 |
| Those, but no direct writes | 7.9, 9.3, 9.0 | 42.3, 48.0, 48.5 | 524 to 537 |
| Those, and freed pages go back after 3 s | 8.6, 8.0, 9.1 | 43.1, 41.0, 47.8 | 627 to 640 |
| Those, with 12 threads, of which three read | 8.7, 8.7, 9.8 | 46.9, 47.5, 53.7 | 609 to 628 |

**We had expected a third less, and got about a seventh.** The busy machine's shared cache had made each miss look dearer than it is on an idle one.
Keeping freed pages would gain 3 µs more. It was left, because the setting holds for the whole process, and a van that [sends large values](a-vans-memory.md) needs that memory.

## Direct writes and reads

Leaves are written past the system's cache if the pass found the old ones cold. Parents are not: the next step reads them, and writing them directly added 14% to the bytes read.

These are shares of all samples, for 25 million parcels in four steps on a busy machine. The first two rows are three runs each, and the last is one. The process itself takes about 260 MiB.

| | With 600 MiB: writing and reclaiming | KB read | With 345 MiB: writing and reclaiming | KB read |
|---|---|--:|---|--:|
| Direct reads and writes | 2.8 to 3.1% | 3.5 | 3.1 to 3.3% | 3.5 to 3.8 |
| Direct reads | 3.6 to 3.8% | 3.4 | 4.5 to 4.8% | 4.0 to 4.1 |
| Neither | 9.8% | 6.3 | 11.8% | 8.1 |

So direct writes gain nothing that a whole run shows while the cache has room for the night, as in the table before. Where it has not, they save about 1.5% of the processor and a tenth of the bytes read, since leaves no longer push parents out.
A real night writes three times a van's memory, so **they were kept.** Direct reads matter far more: without them reading takes 26 to 31% of the samples, against 17 to 20%.

Chunks of a file are written one at a time and in order. Otherwise the system could read ahead into a hole that a direct write was about to fill.

## The disk now sets the pace

In the midst of a step a van makes about 70,000 of its 80,000 reads a second, but uses half of its 500 MB. So that commit read across gaps of 12 KiB.

| Widest gap, KiB | **8** | 12 | 16 | 24 |
|---|--:|--:|--:|--:|
| Reads an edit | 0.99 | 0.93 | 0.89 | 0.80 |
| KB an edit | 3.5 | 4.0 | 4.7 | 6.4 |

16 would suit these four steps, but we expect denser steps and larger leaves to run out of bytes there. Each step also has about half a second in which the disk or the cores wait for the other.

## Carrying it over

The writer, the templates, the chunked writes and the model's changes were taken. So was the merge's note of each new key's neighbours, which spares the encoder a second read. Two things were left.

- **The wider gap.** A night of one step is denser than the four above, and runs out of bytes first. We project 118 s of a van's disk at 12 KiB, against 102 s at 8.
- **A depot's sorted sweep,** which read the old values of all waiting commits in one lap. On eight cores it saved no processor time: 78 to 81 µs an edit, against 72 to 85 without it.
  It delayed the second step from 2 s to between 5 and 8, and took 1.5 GB in place of 0.9. On 32 cores it had saved a third of the processor, and no clear time.

These are µs an edit, for 320,000 edits among 80 million cold parcels in four steps. Each range is of two to four runs on a busy machine.

| | Depot, 8 cores | Van, 4 cores |
|---|--:|--:|
| 49bbd794 | 103 to 112 | 56 to 60 |
| With this writer | 72 to 85 | 45 to 47 |

GeoJSON gained nothing clear, since the model is most of its cost.

## Not kept

| Idea | Result |
|---|---|
| Huge pages for the whole heap | Half the page faults, 80 MiB more, and no time that we could measure |
| A cache of freed blocks for each thread, in front of mimalloc | About 2 µs in one pair of profiles, for 60 MiB more and an allocator of our own |
| Registering the read buffer with io_uring | No change that a profile showed. It would also use up an ordinary user's limit on locked memory |
