# What an edit costs a van

**Problem.** Learning scattered edits is most of a van's night, and with three links it must keep up with 42,000 a second.
A profile of `larch sync` on 100,000 edits to 25 million keys gave 30 µs an edit. The codec's model was about a quarter of
that. Finding templates and trying zstd took about a sixth, BLAKE3 a ninth, and reading each leaf twice another fifth.

**Result.** Processor time in µs an edit, from `examples/learn_a_step.sh`. Ranges of three alternating runs on four cores of a
busy 32-core AMD EPYC. *Before* is 85f855f. *After* adds the first six changes below (f70e9e8 to 89ee212) and no change to the codec.

| Edits, keys | Learn, one core: before | After | Save, four cores: before | After |
|---|---|---|---|---|
| Scattered: 80,000, 20 million | 30.5 to 32.8 | 22.5 to 24.3 | 21.2 to 22.4 | 14.5 to 15.0 |
| Opaque: 8,000, 2 million | 26.0 to 27.4 | 18.1 to 18.8 | 24.1 to 27.1 | 15.8 to 16.6 |
| Short values: 40,000, 10 million | 14.5 to 17.3 | 9.8 to 10.7 | 13.3 to 14.9 | 8.1 to 8.3 |
| Clustered: 50,000, 1 million | 12.3 to 13.3 | 11.5 to 12.5 | 4.0 to 4.1 | 2.9 to 3.3 |

On 10,000 keys, imports, saves and merges through `Replica` did not change beyond the noise.

With the last change and the quicker codec too, 100,000 scattered edits to 25 million keys, in six alternating runs.
The machine got busy during one pair, whose figures are in brackets.

| | 6114644 | fc99783 |
|---|---|---|
| Four cores, s | 0.97 to 1.07 (1.10) | 0.61 to 0.70 (1.60) |
| One core, s | 2.71 to 2.95 (3.26) | 1.93 to 2.18 (2.94) |
| Four cores, cold, s | 1.48 to 1.61 (2.19) | 0.96 to 1.10 (2.50) |

## The changes

**1. Hash many nodes at once (540bf98, taken out, and [later restored](one-pass-by-key-range.md)).** The library fills vector lanes with the 1 KiB chunks of one input. A node has about four, and
the short last one goes alone. The library's `hash_many` is hidden and unstable, and takes neither short chunks nor a counter
for each lane. So the tree got its own compression function, on `fearless_simd`, tested against the library at every length
that a node can have. A lone node still went to the library. In µs for a node of about 4.5 KB:

| Nodes at once | Library | AVX-512 | AVX2 | SSE2 |
|---|---|---|---|---|
| 2 | 2.9 | 1.1 | 2.2 | 3.3 |
| 44 | 2.6 | 0.6 | 1.2 | 2.3 |

All four columns are from one processor, on which the library uses AVX-512. Arm was not run.

We took it out again. It saved about 2 µs of an edit's 20, and the figures above include that. But the night waits for the link and not
for a van's processor, and every root and proof rests on this hash. That is no place for 220 lines of our own, on processors that we cannot all test.

**2. Find templates 32 bytes at a time.** Most of the search went on seeds from the first record's gaps, each sought through
all of the second record. Vector compares brought packing to 3.1 µs a leaf, and a sieve of the second record's seeds, with
wider vectors, to 2.3. The search makes the same choices. The trial of zstd now serves 64 leaves, not 16.

**3. Copy runs, not entries.** A new leaf is usually two runs of the old one and an entry between them. Each run is found by
binary search and copied whole, and each key is hashed once, not up to three times. There is still one path for every edit.
Leaves with no untouched cut between them are now divided among threads as inner nodes were.

**4. Seal a segment late.** The thread that filled a segment synced all 16 MB, and its round waited. Now every 2 MB starts for
the disk at once, and a segment is sealed when the next is full. A sealing thread would have made the order of disk
operations unrepeatable in crash tests. This change was not timed alone.

**5. Pack inner nodes.** They were stored plain, as "mostly hashes", but a hash is only half of an entry. Bytes written fell
from 241 to 212 MB for those 100,000 edits. Sparser steps should gain more, since each edit then has a parent to itself. A large
job's new parents of leaves also stay out of the cache. That showed no gain at this size, where they all fit.

**6. Queue 32 MiB of edits.** The decoder gives four blocks at a time, and the writer overlapped only the last 4,096 edits with
the next four. Edits are copied into the queue, because a slice of a leaf would keep the leaf alive. A step of 1.5 million
edits to 100 million short values peaks at 347 MB, of which the cache may take 256.

**7. Keep blocks out of the shared pool.** I expected the queue to be enough. A timeline showed one busy core for 100 ms with
the queue full, and from a cold cache the writer hardly ran during the decoder's reads. A rayon thread that waits in a join takes any
other job, and a block is a job of 150 ms. Each window of blocks now has threads of its own. 200,000 cold edits took 3.3 and 3.5 s,
against 4.4 and 4.6, on a very busy machine. Twice the threads in one pool gave a tenth in one quiet run, and doubles the decoder's window.
A pool for each large `apply` was not built: a depot would start dozens of threads for every crew's commit.

## Wrong guesses, and what is left

I expected read-ahead to waste cold reads. They come to 6 KB an edit, which is what a packed leaf that straddles pages and its
share of a parent need. A cold edit costs 5 to 6 µs more than a warm one, in the kernel.

| Not built | Share of the time | Why not |
|---|---|---|
| Hand the decoder's leaves to the writer | 11% | A block's leaves are over 80 MB, and eight blocks can be in flight |
| Splice an edit into the old packed leaf | up to 14% | The tree would have to tell the store where each run came from, and templates would decay |
| Unpack only the entry that the decoder wants | about 5% | It needs another method on `Nodes` |

## A fleet night of random values

The night of 745 vans cost a van 56 s of processor, against 46 for 0.1. A profile of one van in a small fleet found three things. The decoder sought outlines in every old
random value, which was a fifth of its samples. A van that was only transferring spent 38 ms a second, waking for each packet. And the large night
[collected about five times](collection.md#when-not-to-run). All three have been changed.

In a small fleet a van still spends 5 to 14% more than with 0.1: 4.1, 4.3 and 3.4 s at df93bff against 3.8, 4.1 and 3.0, in three pairs that ran side by side on a busy machine
(`larch-fleet --vans 8 --van-links 2 --workload opaque --keys 1000000 --edits 16000 --congestion steady --van-cores 2`). That night is too short to show what the collections cost, and
a van's own commit is an eighth of it. We have not profiled what is left of the difference.
