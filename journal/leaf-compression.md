# Compressing a leaf

**Problem.** Five million reference keys took 469 MB with each leaf under zstd, against a goal of 400. A leaf is 4 KiB and
must decode alone, in a few microseconds, since every uncached read pays for it.

**Options.** About 5,000 leaves, best of three passes, on a shared machine, so the times are good to perhaps 20%. The
program is `crates/store/examples/codecs.rs`, added in de88949 and removed in 9e7d268. Sizes are over canonical bytes.

| Codec | Reference | Pack, µs | Unpack, µs | Cambridge parcels |
|---|---|---|---|---|
| lz4 | 0.675 | 7 | 1.5 | 0.449 |
| zstd -1 | 0.649 | 9 | 3.6 | |
| zstd 1 | 0.443 | 13 | 7.1 | 0.285 |
| zstd 3 | 0.448 | 20 | 7.3 | |
| zstd 6 | 0.440 | 42 | 7.1 | |
| zstd 1, 16 KiB of raw leaves as dictionary | 0.416 | 16 | 7.1 | 0.271 |
| zstd 1, 16 KiB trained dictionary | 0.402 | 18 | 5.6 | 0.249 |
| zstd 6, 64 KiB trained dictionary | 0.379 | 72 | 6.2 | |
| zstd 1, each digit taken out | 0.386 | 15 | 8.5 | 0.328 |
| **zstd 1, each number taken out** | **0.355** | 17 | 7.1 | 0.330 |

**Wrong guess.** A trained dictionary looked like the answer, for size and for skipping each leaf's code tables. It gained
9%, packed no faster, and still missed the goal. Field names are cheap after a leaf's first record. What costs is random
digits: they end every match, and share one Huffman code with letters. A dictionary would also be one object whose loss
takes many nodes with it.

**What worked.** Replacing each digit with `0` left signs and lengths in the text, which still cut matches short.
Replacing a whole number with one `0`, and moving its sign and length to a stream of their own, makes the records
nearly identical. Less goes through zstd, which pays for putting the numbers back.

It loses on the real Cambridge parcels, whose coordinates share long prefixes that zstd can match. So the first leaf of
each group (16 then, 64 now) is packed both ways and the rest follow the winner. Saves of a few nodes use plain zstd with no trial. The store
came to 383 MB.

Inner nodes are stored plain: they are mostly hashes, and every save rewrites one on each level.

**What it cost.** A point read that missed the cache took about 11 µs, so the default cache gave 91,000 reads a second on
this data, against 441,000 when it all fits. lz4 would save some 5 µs of that for nearly twice the disk.
[Templates](leaf-templates.md) now take records of one shape, and these codecs the rest.
