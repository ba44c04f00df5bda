# Hot keys, large values in scans, and the GIL

**Problem.** Beside LMDB, and on other records than the reference parcels, three reads were far off. Skewed reads had a third of LMDB's rate. A scan of
4 KB values had a third of DoltLite's. Four Python threads together made a fifth of one thread's reads.
[Performance](../docs/evidence/performance.md#one-replica) has the result. The figures here are processor time on a very busy machine, with the builds
taking turns, 1.25 million keys and a 64 MiB cache.

## Skewed reads

Under Zipf's law the popular keys lie one to a leaf, so a cache of leaves is twenty parts ballast. By arithmetic, a cache for a quarter of
5 million parcels can answer 78% of reads with leaves, and 90% with single values. A hit on a leaf also waits for memory five or six times.

| Option | Why, or why not |
|---|---|
| Map the segments, as LMDB does | It saves the system call, about a quarter of a miss. A failing disk would then be a signal and not an error. Not built |
| Cache leaves packed | 2.4 times as many parcels fit, but every hit pays for the packed search, and text gains nothing. Not built |
| Shortcuts from a key to its leaf, as there were | They still need the leaf in memory, and were slower above 32,768 keys. Removed |
| **Keep hot keys' values, found by a hash of the key** (cbee594) | Two waits for a hit, whatever the packing |

| Nanoseconds a read, five runs | Before (b6973cc) | After |
|---|---|---|
| Parcels, skewed | 1,520 to 2,350 | 1,060 to 1,230 |
| Parcels, uniform | 3,150 to 4,620 | 2,530 to 4,640 |
| Text, skewed, three runs | 3,130 to 3,590 | 2,630 to 3,530 |
| 10,000 parcels, skewed, three runs | 106 to 110 | 161 to 242 |

The last row is the price of deleting the shortcuts. Uniform reads now probe and fill a small ring for nothing, which the noise hides.

Three choices make it more than a benchmark's trick.

- **A value names its leaf as well as its tree.** With the tree's name alone, one save would empty the cache. Now a save costs each hot key one search of the inner nodes.
- **The room follows the use.** A ring doubles after a lap with enough hits, and halves after one without. So a night, or reads with no favourites, leave
  all but a 128th of the cache to nodes.
- **Each ring has a lock that nobody waits for.** A reader that finds it taken reads the tree. That needs no `unsafe`.

The comparison of all shapes was meant for an idle machine, but I sized it too large for the time that I had there, and it gave nothing. One peer reads a thousand 4 KB values a second,
and the clock was looked at only every 5,000 reads. The manual's figures for the shapes are therefore from a busy machine.

**Wrong guess.** I first asked for one hit in three reads before a ring grew. The smallest ring hardly reaches that over a million keys, and a test
caught it not growing. It is now one in nine.

## What else served only small trees

The tags in leaves were made for 10,000 keys, so I took them out too. With a cache for a quarter of the data nothing changed. With everything cached, uniform reads
of parcels went from between 1,110 and 1,620 ns to between 1,700 and 1,930, in three runs. A tag says which value to fetch before any key is compared. They stay.

## Text stayed slow

A miss on a leaf of prose takes two to three times as long as one on a template, and nearly half of the unpacking is building zstd's tables. We measured the ways out
with the `zstd` and `lz4` programs, on the same records in blocks of 4 KiB:

| | Size | Unpacking, MB/s |
|---|---|---|
| zstd 1 | 0.51 | 440 |
| zstd 1, with plain literals | 0.77 | 1,000 |
| LZ4 | 0.77 | 1,630 |

Either would make a van's store half as large again, and its night is bound by its disk. So leaves of text kept zstd, until [a code that can be read in parts](packing-prose.md) replaced it.

## Scans of large values

A scan read leaves ahead on all cores, and then each large value alone on the caller's thread. It now reads the values ahead as well (6862042), by half of what it
has taken and at most 4 MiB. The first version hid a batch's failure and met it again at the value itself. A test that every failure of the store
reaches the caller refused that, so a batch fails whole, as one of leaves does.

## Python's threads

Every read released the GIL, and with other threads waiting each release is a sleep and a wake. That takes 15 µs, and the read takes 1 to 4.

| Option | Why, or why not |
|---|---|
| Never release it for one key | A cold read would stop every thread for as long as the disk takes |
| Keep it only for a hit in Larch's cache | Most reads of a large tree miss that cache, and would still hand over |
| **Keep it unless the read would wait for the disk** (a78720d) | `RWF_NOWAIT` reads what the system has in memory, and fails at once otherwise. The read is then made again, without the GIL |

One thread's rate is the ceiling for such reads, since they hold the GIL.

## Fewer misses

Misses were about 60% of the time of point reads, so the aim was fewer of them. `larch-bench` counts them, and the count does not depend on how busy the machine is. For a million parcels and 45 MiB:

| Ring | Misses in 100 skewed reads |
|---|--:|
| Half of the cache, and the oldest entry goes | 21.2 |
| Each read earns an entry one more lap, up to three | 17.3 |
| Also 13/16 of the cache | 13.9 |
| By arithmetic, the best that so much room could do | about 12.5 |

Hot keys now take what inner nodes and large values leave, and give back down to half as those grow. A ring's index follows the size of its entries, which had held 20-byte values back.
Putting numbers back into text now goes from number to number, and not byte by byte.

| Thousand skewed reads a second, in two runs | 0.3 | 2fec3d6b |
|---|---|---|
| Parcels | 931, 670 | 1,508, 889 |
| Text | 671, 431 | 1,041, 667 |
| 20 bytes | 858, 563 | 1,272, 815 |
| 4 KB | 393, 280 | 431, 259 |
| XML titles | 289, 219 | 527, 300 |

Huge pages take a wait for memory from 205 ns to 150, but need rings of 2 MiB, and their gain could not be seen in whole reads. A hit still takes its ring's lock, which nobody waits for.

Shapes under zstd cannot reach 0.7 of LMDB this way. One read in seven misses, and those misses alone take about as long as the aim allows for all.
