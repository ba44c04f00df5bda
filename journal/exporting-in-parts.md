# Exporting in parts

## The problem

The first timing of the whole program showed that exporting 5 million keys took longer than importing them. The
encoding ran on all cores, on the guess that escaping JSON was the cost. But one thread walked the tree, and it stopped
at every 64 leaves while the pool decompressed them. The profile was full of workers going to sleep and waking, and
`scan` was slower on 32 cores than on 4.

## The options

1. One scan, with parallel encoding behind it (commit e7b2a70).
2. Cut the range by rank into parts of 1,024 keys, which the key counts in inner nodes make cheap. Each worker reads
   and encodes a part of its own, and the results are written in order.

Seconds for 5 million reference keys written to `/dev/null`, on a shared 32-core machine. The load was 10 to 20 for the
first and over 70 for the second, so the comparison flatters the loser.

| | One scan, 32 cores | Parts, 32 cores | One scan, 4 cores | Parts, 4 cores |
|---|---|---|---|---|
| `export` | 2.66, 3.16 | 0.76, 0.79 | 3.09 | 1.36 |
| `scan` | 3.51, 4.13 | 0.67, 0.92 | 2.45 | 1.04 |
| `export --format csv` | 8.66, 9.21 | 2.20, 3.94 | 7.84 | 5.04 |

Parts won. The same change turned off huge pages and made CSV quoting cheaper, so not all of the gain is theirs.

A count of keys says nothing of bytes: 1,024 values can be 64 GiB. So a worker stops at 2 MiB, and the thread that
writes finishes that part when its turn comes. Memory stays bounded (282 MB for twelve values of 64 MiB), and the price
is that data whose values are mostly over 2 KiB is exported largely on one core.

## Where a small command's time goes

`larch --version` takes 2 ms more than `/bin/true` and makes 330 page faults, most of them in the allocator's first
pages and in relocation. A `get` doubles the faults, because opening the store reads its whole log. Huge pages hid that
(206 faults for a `get`), but they made a serving van nearly three times larger, so they are off.
