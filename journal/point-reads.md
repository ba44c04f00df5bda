# Point reads: the cache, the search and the miss

**Problem.** Point reads were 0.9 times prolly-map when cached and 0.7 times redb when not. Four threads on 10,000 keys
made about twice one thread's rate. At 100 million keys most reads first reopened a segment and read 14 KB of its footer.

## Result

`larch-bench reads` on four cores of an idle AMD EPYC virtual machine. Each cell is the range of three alternating runs, in
thousands a second. Before is 53c4fe2 and after is 2019e65.

| | Before | After | Peer |
|---|---|---|---|
| 5 million keys, 256 MiB: uniform | 142 to 179 | 233 to 291 | redb 225 to 241 |
| skewed | 290 to 331 | 409 to 511 | redb 331 to 370 |
| uniform, four threads | 462 to 618 | 1,050 to 1,147 | redb 659 to 733 |
| scan | 12,400 to 16,900 | 12,800 to 15,300 | redb 4,600 to 5,000 |
| All cached: uniform | 318 to 460 | 724 to 823 | prolly-map 437 to 491 |
| skewed | 486 to 539 | 886 to 1,014 | prolly-map 518 to 592 |
| uniform, four threads | 1,363 to 1,743 | 2,715 to 3,183 | prolly-map 1,622 to 1,822 |
| scan | 22,800 to 29,600 | 37,700 to 42,700 | prolly-map 22,800 to 25,100 |
| 10,000 keys: uniform | 1,771 to 2,473 | 2,975 to 3,569 | prolly-map 4,107 to 4,445 |
| uniform, four threads | 3,792 to 4,579 | 11,900 to 13,100 | prolly-map 4,923 to 6,360 |
| scan | 60,300 to 66,000 | 76,300 to 113,000 | prolly-map 60,700 to 71,000 |

At 100 million keys, on a shared machine, three alternating runs. After is 85f855f.

| | Before | After |
|---|---|---|
| Uniform reads, thousands a second | 62 to 70 | 143 to 166 |
| Skewed | 100 to 111 | 211 to 248 |
| Uniform, four threads | 211 to 231 | 497 to 571 |
| Uniform, out of the page cache | 3.0 to 3.8 | 4.1 to 5.0 |
| Diff of 12,000 edits, out of the page cache | 0.49 to 0.75 s, 4,700 to 4,900 waits | 0.48 to 0.52 s, 1,900 to 2,800 waits |

## The cache

Each level of a lookup took a shard's lock and a count on the node, so every reader wrote the root's cache lines. The
cache is now an open-addressed table of its own. A slot is a sequence lock around a place, a node's address and the address
of its keys, so a node's fields and keys are fetched together. `crossbeam-epoch` frees evicted nodes.

The others were reasoned about and not built:

| Option | Why not |
|---|---|
| Pointers from parent to child | Eviction must find every parent, and versions share children |
| Sharded read-write locks | All readers still write the root's lock |
| `arc-swap` in each slot | Every insertion visits every thread, and bulk work inserts all the time |

The price is six `unsafe` blocks in one file. Eviction is a clock with credits. Its hand strides across the table, because
one that goes slot by slot leaves the slots ahead of it crowded. Nodes above the leaves' parents start with full credit.
With a cache as small beside the data as a van's, that took a skewed lookup from about 3.7 reads of the disk to 3.2.
Raising the most credit from 3 to 7 gave 3.1, and was dropped.

## The search

| Step | Effect, on a shared machine |
|---|---|
| Compare the word after a node's shared prefix, read in place (669e12e) | No gain at 10,000 keys: too many instructions a step |
| Keep those words in an array for inner nodes (85f855f), beside the prefix (d593f75) | 2.9 to 3.3 million a second became 3.5 to 4.5 with the second |
| Keep each child's place and 8 bytes of its hash there too (c4fc747) | Cached reads of 5 million keys: 414,000 to 445,000 became 450,000 to 644,000 |
| Prefetch and halve in rounds of fixed length (f754a3c) | 3.8 to 4.8 million became 4.0 to 4.9, which is within the noise |

This *guide* adds about a third to an inner node's memory. A cached child is checked by its place, its level and those 8
bytes, which is what its checksum on the disk goes by. Reading the whole link had been the largest single wait in the profile.

## The miss

With a cache a quarter the size of the data, most leaves were unpacked, kept, and evicted unread. A full cache now remembers
the last 4,000 or so leaves that it turned away, and keeps one only at its second read. Otherwise the key is sought in the
[template](leaf-templates.md), which spells out five keys and one value. Leaves under zstd are still unpacked whole.

Caching packed leaves was not built. It would raise the hits from 24% to about 55% here, but every hit would pay for the
packed search, and it would do little for a van whose cache holds a thousandth of its data.

Open segments now follow the limit on files. With that limit at 256, the same build made 84,000 uniform reads a second
in place of 143,000 to 166,000 (one run). Rows are read 128 at a time, and kept only within a budget, since 2 billion keys have
1.4 GB of them. Mapping segments into memory would save the system calls, but a failing disk would then be a signal and
not an error.

## Wrong guesses

- I expected batches to gain as much as point reads. They gained little: a sorted batch visits each segment once, so it
  never suffered from reopening. Reading the rows together halved its waits and hardly moved its time.
- I expected six misses of about 130 ns in a cached lookup of 5 million keys. It takes 1.3 µs, and the profile shows
  prefetch instructions stalling. The likely cause is that each distinct page also misses the TLB, which is dear in a
  virtual machine without huge pages. There were no hardware counters to confirm it.
- A cold open of 59 to 149 ms looked like a cost of size. It reads `head` and one log, and took 1.4 to 12 ms at 100 million
  keys. Twice, straight after an import of 8 GB, it took 46 and 66 ms. That delay was not traced.

## What was left

Cached reads were 1.7 times prolly-map, and 0.8 times on one thread at 10,000 keys. [Cached reads](cached-reads.md) goes on from
there, and replaces the guide and the slot's address of the keys.
