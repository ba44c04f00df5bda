# Cached reads and scans

**Problem.** With everything cached, point reads were 1.5 times prolly-map's and scans 1.6 times. At 10,000 keys reads were
0.8 to 1.0 times. The aim is twice. The shortcuts below have since given way to [hot keys](hot-keys.md).

The figures here are millions a second, from `larch-bench reads` on six cores of a busy machine, with the builds taking turns.

## Large trees wait for memory

A load that depends on the last takes 300 to 380 ns over 1 GB here, and 128 ns over 16 MB. A lookup made about seven in a row:
the parent's slot in the cache's table, its keys, its route, the leaf's slot, the leaf's page, its keys, and the value.

| Step, at 5 million keys | Uniform reads | Before, in the same sitting |
|---|---|---|
| Tags in leaves, fences in the guide, a reused buffer | 0.71, 0.72 | 0.67, 0.70 |
| Also prefetch where the entry would be if all were of one size | 0.62, 0.63 | 0.63, 0.77 |
| Also prefetch the parent's whole guide | 0.65, 0.75 | 0.63, 0.77 |
| Also hints (ea97758) | 0.86, 0.94 | 0.62, 0.69 |

A *hint* is a word in the parent that says where the child's fields and bytes last were. The reader prefetches them, and meanwhile
looks the child up in the table as before. Both slots leave the chain of waits, which is what pointers from parent to child would
gain. But a hint is never followed, so it may be stale, eviction need not find parents, and it needs no `unsafe`. It costs 8 bytes a child.
The table's slots no longer hold the address of a node's keys.

## Small trees wait for instructions

| Step, at 10,000 keys | Uniform | Skewed |
|---|---|---|
| Before | 5.0 to 5.2 | 5.2 to 5.4 |
| All of the above | 8.9 to 9.0 | 9.3 to 9.6 |
| Also shortcuts (793afd9) | 12.1 to 12.6 | 14.9 to 16.3 |
| prolly-map | 5.1 | 6.3 |
| A bare hash table, with the same check of each value | 25 to 27 | 29 to 33 |

The check leaves about 45 ns for the skewed aim, and three levels do not fit in that. A *shortcut* goes from a key's hash to the place of
its leaf, and is stamped with the tree's root. It helps only keys that were read before in the same version. With 65,536 slots it gained
about 30% at 2,000 keys. At 60,000 keys uniform reads fell from 4.1 and 4.2 to 3.5 and 3.8, so trees of over 32,768 keys do not use it.

The first version stamped a shortcut with the key's hash too, and trusted it for absent keys. Two keys with one hash would then have hidden
each other. Now only a key that is found ends the search.

`get_into` copies the value where prolly-map lends it. Lending would run the caller's code while its thread is pinned, and one slow
caller would then stop every evicted node from being freed.

## Scans

| Step | 5 million keys | 10,000 keys |
|---|---|---|
| Before: prefetch a whole leaf at once | 43, 48 | 180, 183 |
| Spread that over the entries of an earlier leaf, in one loop over leaves | 56, 58 | 219, 227 |
| Also touch both ends of all the leaves of a batch first, so that the waits to map their pages overlap | 64, 68 | 214, 226 |
| No prefetching in small trees (not kept) | | 194 to 206, against 217 to 238 |

## Other keys

Uniform reads with `get`, which allocates. The ranges are of three alternating runs of a throwaway program.

| Keys | Value, bytes | 10,000 keys: before | After | 2 million: before | After |
|---|---|---|---|---|---|
| 16 random bytes | 96 | 5.3 to 5.8 | 12.7 to 13.6 | 0.93 to 1.06 | 1.43 to 1.47 |
| URLs that share 72 bytes | 96 | 3.9 to 4.2 | 5.8 to 9.4 | 0.68 to 0.69 | 0.89 to 1.12 |
| Twelve attributes of each user | 40 | 3.7 to 3.9 | 6.8 to 7.5 | 0.79 to 0.89 | 1.10 to 1.29 |
| 8-byte integers | 8 | 6.5 to 6.6 | 6.7 to 6.9 | 1.47 to 1.55 | 1.74 to 1.80 |

The last gains little: its leaves have about 200 keys, too many for one byte to tell apart, so they are still searched by halves.

## What it may have cost

Reads and scans with a 256 MiB cache were no slower in three alternating runs. Saves at 5 million keys may be about a tenth slower.
These are six runs of each build of `larch-bench replica`, taking turns:

| | Before (2256c30) | After (4bb8b1b) |
|---|---|---|
| Save a day, scattered, ms | 49 (42 to 80) | 55 (46 to 85) |
| Save a day, clustered, ms | 15.2 (12.8 to 17.9) | 17.4 (15.0 to 18.1) |
| Single saves a second | 3,590 (2,870 to 3,760) | 3,270 (3,160 to 3,500) |

Five alternating runs on an idle machine, at 4067433, said the same: a scattered day went from 86 ms (83 to 91) to 91 (79 to 117), and single saves from
2,770 a second (2,480 to 3,050) to 2,560 (2,340 to 2,730). That puts single saves just under twice DoltLite's, where they had been just over. We kept the
trade, for reads that are 1.5 times as fast. The cause was not traced. The suspects are the larger guide, which every new inner node builds, and that the cache no
longer prefetches a node's keys for the writer. Building the guide at a node's first lookup, as tags are, is the thing to try.

## Wrong guesses

- I expected the tags to speed up large trees, since a search reads 3 lines of a leaf and not 14. Lines are cheap; waits in a row are not.
- I expected counting 16 fences to compile to compares and adds. It became a slow mix of vector and scalar code. Rounds of 3, 5 and 7 did not.
- I expected prefetching to be a waste on 2 MB of data. That is twice this processor's second-level cache.
