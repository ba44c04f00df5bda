# Measuring the peers fairly

A benchmark that its own author wins proves little until the peers have had their best chance. Each of these first
results was too flattering or too harsh, and was changed.

| First result | Cause | What the benchmark does now |
|---|---|---|
| prolly-map did not finish a merge of two scattered days in 5 minutes | It is quick only between trees whose lineage it remembers | Days are saved with `batch_with_lineage`, and the merge takes 2 to 5 s |
| prolly-map read 11,000 keys a second, against 450,000 in an earlier study | Its default nodes are 26 KB, and a miss hashes and decodes one | It also runs with 4 KiB nodes, each row takes the better, and reads are measured with an ample cache too |
| git needed 49 times the raw bytes for a scattered day | git pairs files for deltas by a weak hash of the name's end, and numbered names collide | Names end in a checksum, and the window is 50 |
| DoltLite's diff looked 70 times slower than Larch's | It is far quicker on a day that adds and deletes no key | Both kinds of day are timed |
| Larch beat every peer on every row | The reference parcels fit its templates | Eight shapes of record, two of them kept unseen, and real parcels |
| Larch's skewed reads were timed on a half-empty cache, and LMDB's on a whole mapping | One round of warming | Up to six rounds, for every engine |
| The two unseen shapes had since been measured often, and GeoJSON had become a target for the codec | A shape is unseen only once | Two new shapes. Larch's uniform reads are 4.1 times DoltLite's on parcels, and 2.0 and 0.95 on them |
| Larch sent fewer bytes than every peer | Only one large commit was weighed | 160 small commits are weighed too. SQLite's patchsets win on four shapes of six |
| A sync looked free of overhead | The peers have no handshake | Only Larch pays for TLS and its protocol, counted by a relay |

DoltLite is driven through its C API, so Python costs it nothing. No engine gets huge pages, since the `larch` program
turns them off to save memory. That matters: the store alone, with huge pages, scanned cached data at 38 million keys a
second, when this benchmark gave 8.

## What the benchmark found in Larch

| Finding | Change |
|---|---|
| A read that missed the cache took 11 µs, and redb's 4 | [Leaf templates](leaf-templates.md) |
| A cached scan made 8.4 million keys a second, and prolly-map 23 | The scan now prefetches the leaf after next. Repeated scans fell from 350 ms of CPU time to 230, but the benchmark's one pass rose only to 9.1 million, so the cause is not settled |
| A scan of 2 MB decoded every leaf again on each pass | Bulk reads fill the first 8 MiB of the cache |
| A server held 323 MB after a night, against 14 at its start | The allocator returns pages only when their own thread runs it. Idle threads are now made to, every 5 s, and the cache is dropped when work ends. It settles at 37 to 51 MB |
| A save waited 1.2 s during a collection, on a loaded machine | Trimming undo sealed a whole segment while it held the branch. It now seals first, and swaps 128 moves a turn. The worst wait then was 180 ms at a load of 80, and 14 ms at 16 to 40 |

**Wrong guess.** More threads should have made an uncached scan many times faster, since decoding is most of its work.
One core alone did the whole scan in 0.5 s of CPU time, and 32 idle ones took 0.6 to 0.7 s by the clock. The likely reason is that every
leaf must cross to the core that reads it, and be freed back.

**Not done.** Concurrent saves share an fsync, but each still rewrites its own path, so they top out near 4,500 a second.
Applying a group as one edit would remove most of that work. But each caller is promised the version that its own save made, and
one step of undo, and I kept those promises.
