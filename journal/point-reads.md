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

## Beside other stores, at 42cb55ed

#### Point reads

| Uniform, thousands a second | Larch | DoltLite | prolly-map | LMDB | RocksDB | SQLite | Over the best versioned |
|---|---|--:|--:|--:|--:|--:|--:|
| Parcels | 245 (208 to 345) | 109 | 54 | 1,120 | 141 | 411 | 2.2 |
| Random keys | 248 (242 to 335) | 104 | 46.9 | 973 | 154 | 400 | 2.4 |
| Text | 203 (200 to 205) | 106 | 43.6 | 995 | 138 | 337 | **1.9** |
| WKB | 281 (219 to 286) | 112 | 55.5 | 1,040 | 133 | 392 | 2.5 |
| 20 bytes | 305 (303 to 311) | 101 | 67.1 | 1,100 | 146 | 452 | 3.0 |
| 4 KB | 107 (93.7 to 116) | 91.1 | 4.47 | 902 | 156 | 96.3 | **1.2** |
| Cambridge | 4,120 (3,750 to 4,130) | 968 | 3,430 | 3,070 | 483 | 774 | **1.2** |
| *GeoJSON features* | 106 (105 to 109) | 89 | 31.6 | 1,030 | 142 | 372 | **1.2** |
| *XML titles* | 98.6 (88.9 to 100) | 107 | 32.8 | 947 | 147 | 353 | **0.9** |

| Skewed, thousands a second | Larch | DoltLite | prolly-map | LMDB | RocksDB | SQLite | Over LMDB |
|---|---|--:|--:|--:|--:|--:|--:|
| Parcels | 905 (821 to 1,070) | 192 | 85.7 | 1,460 | 209 | 443 | **0.62** |
| Random keys | 964 (717 to 1,020) | 181 | 77.5 | 1,390 | 205 | 478 | **0.69** |
| Text | 661 (655 to 717) | 192 | 81.3 | 1,180 | 203 | 409 | **0.56** |
| WKB | 784 (644 to 813) | 154 | 95.3 | 1,420 | 227 | 444 | **0.55** |
| 20 bytes | 749 (632 to 797) | 169 | 107 | 1,420 | 212 | 581 | **0.53** |
| 4 KB | 372 (364 to 398) | 127 | 7.27 | 1,200 | 276 | 109 | **0.31** |
| Cambridge | 4,400 (4,160 to 4,520) | 1,010 | 4,320 | 3,510 | 541 | 803 | 1.25 |
| *GeoJSON features* | 361 (234 to 392) | 161 | 54.9 | 1,320 | 229 | 424 | **0.27** |
| *XML titles* | 351 (340 to 355) | 219 | 55.1 | 1,340 | 222 | 428 | **0.26** |

#### Scans

| Million keys a second | Larch | DoltLite | prolly-map | LMDB | RocksDB | SQLite | Over the best versioned |
|---|---|--:|--:|--:|--:|--:|--:|
| Parcels | 12 (11.5 to 15.3) | 1.76 | 2.65 | 18.2 | 2.7 | 4.07 | 4.5 |
| Random keys | 14.4 (12.7 to 14.6) | 1.74 | 2.21 | 15.5 | 2.47 | 3.58 | 6.5 |
| Text | 5.92 (5.79 to 6.33) | 1.59 | 2.15 | 17.4 | 2.31 | 3.68 | 2.8 |
| WKB | 14.6 (13.1 to 15.7) | 2.02 | 2.46 | 20.6 | 2.88 | 3.92 | 5.9 |
| 20 bytes | 42.4 (38.6 to 44.8) | 3.59 | 7.91 | 60.5 | 4.69 | 6.34 | 5.4 |
| 4 KB | 0.319 (0.298 to 0.367) | 0.259 | 0.15 | 13.2 | 0.316 | 1.51 | **1.2** |
| Cambridge | 67.6 (61.3 to 72.9) | 5.4 | 54.6 | 49.3 | 1.63 | 4.98 | **1.2** |
| *GeoJSON features* | 2.26 (2.02 to 2.54) | 0.968 | 1.1 | 8.44 | 1.34 | 2.89 | 2.05 |
| *XML titles* | 1.92 (1.9 to 2.2) | 1.03 | 1.24 | 7.8 | 1.48 | 2.88 | **1.5** |

#### Diffs

The milliseconds to list one day's edits, which are a 250th of the keys. DoltLite is much quicker if the day only changes values, so both kinds are given.

| | Updates only: Larch | DoltLite | prolly-map | Ratio | With inserts and deletions: Larch | DoltLite | prolly-map | Ratio |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Parcels | 19.3 | 85.1 | 151 | 4.4 | 18.9 | 463 | 778 | 24 |
| Random keys | 17.1 | 91.7 | 179 | 5.4 | 18.3 | 430 | 342 | 19 |
| Text | 30.4 | 235 | 165 | 5.4 | 38.8 | 259 | 1,040 | 6.7 |
| WKB | 19.4 | 119 | 136 | 6.1 | 19.1 | 271 | 873 | 14 |
| 20 bytes | 34.8 | 307 | 216 | 6.2 | 35.6 | 468 | 1,160 | 13 |
| 4 KB | 0.781 | 9.06 | 58.5 | 12 | 1.02 | 231 | 112 | 110 |
| *GeoJSON features* | 18.4 | 55.6 | 86.2 | 3.0 | 20.2 | 338 | 197 | 9.8 |
| *XML titles* | 19.9 | 83 | 115 | 4.2 | 21.4 | 411 | 751 | 19 |

#### On disk

| MB, after the import | Larch | DoltLite | prolly-map | LMDB | RocksDB | SQLite | Under the best versioned |
|---|---|--:|--:|--:|--:|--:|--:|
| Parcels | 91 | 234 | 168 | 206 | 140 | 223 | **1.8** |
| Random keys | 125 | 266 | 218 | 228 | 173 | 235 | **1.7** |
| Text | 139 | 269 | 222 | 245 | 197 | 256 | **1.6** |
| WKB | 163 | 225 | 207 | 198 | 156 | 211 | **1.3** |
| 20 bytes | 76.3 | 236 | 111 | 159 | 87.2 | 162 | **1.5** |
| 4 KB | 141 | 211 | 222 | 316 | 211 | 234 | **1.5** |
| Cambridge | 2.94 | 5.97 | 2.57 | 6.2 | 6.47 | 6.79 | **0.9** |
| *GeoJSON features* | 80.2 | 232 | 107 | 233 | 97.9 | 231 | **1.3** |
| *XML titles* | 86.6 | 235 | 133 | 232 | 116 | 231 | **1.5** |

#### Why Larch misses

| Miss | Cause |
|---|---|
| Skewed reads | LMDB maps all its records, unpacked. Larch's cache holds a quarter, and each miss reads and checks a packed leaf |
| Reads of text | Its leaves need a Huffman code to stay small, so a read that misses the cache decodes a part of one |
| Reads and scans of 4 KB values and the held-out shapes | Their nodes are under zstd, so a miss of the cache unpacks a whole one. The [quicker packings](packing-prose.md) are much larger, or need a table that many nodes share. A 4 KB value is also never kept as a [hot key](../docs/design/storage.md#reading) |
| Cambridge | It fits every cache, so each engine only searches memory. Larch keeps nothing that serves only such small data |
| On disk | prolly-map compresses too, and its nodes are several times as large. Larch's are small so that an edit rewrites little |
