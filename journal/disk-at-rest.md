# A van's disk and memory at rest

**Problem.** After 30 nights a van took 1.45 to 1.54 times its live data, and was still growing. An idle `serve` held 45 MB,
and more each night. A save could wait 181 ms beside a collection.

## What grew

| Part | Why | Now |
|---|---|---|
| Undo | It kept 45 days of moves on the default branch, which refuses to undo what mainline has | Those moves are dropped |
| Own changes | Bounded by age alone, so a month never reached the bound | Also at most one edit for 64 keys |
| Footers | A segment kept a 14-byte row for each dead node until its last node died, about 120 nights later | Thin segments list their ordinals |
| Dead nodes | Each segment was rewritten once a quarter dead | One budget for the store |

The footers do not show in a month. They were found by running the store alone for 150 nights: 1 million keys, 2 MiB segments,
and each night four saves of 0.1% of the keys and a collection. Sizes and copying are over the size after import, one run each.

| Rule | Size, nights 1 to 15 | 76 to 90 | 136 to 150 | Copied a night | On the worst night |
|---|---|---|---|---|---|
| Each segment at a quarter dead | 1.05 to 1.20 | 1.17 to 1.20 | not run | 0.28 | 0.68 |
| The emptiest, until a seventh of the store is dead | 1.15 to 1.17 | 1.21 to 1.22 | 1.22 to 1.23 | 0.23 | 0.28 |
| The same, with thin segments | 1.15 to 1.17 | 1.16 to 1.17 | 1.16 to 1.17 | 0.23 | 0.29 |

One threshold for each segment works in waves, because scattered edits age all of an import alike. A budget copies the same
amount each night. It was then tightened to a ninth, to leave a small van more room for its fixed 12.5 MiB of reserve.

A thin footer could hold a bitmap, which is smaller than a list of ordinals. But one flipped bit would then shift every later row.

In a month with 2 vans, one night in five ended with no collection. A large day had set one off before the night, which
freed nothing but reset the count of written bytes. What a collection fails to free now counts again once mainline has moved.

**Not solved.** Segments never merge, since a place names its segment. The count of files levels off only after about 120 nights,
at 540 in the run above. A full-size van would have some hundreds of thousands, and `serve` looks at each one's size every 10 s.

## Memory

Of a resting van's 31 MB, 15 were the program's own code, 10 were mimalloc's, and 7 were in glibc's arenas, one for each thread
that had used zstd. We had suspected only mimalloc. `serve` now asks glibc for one arena and trims it, ends idle blocking threads
after 0.5 s, and collects every 2 s. These went in together with a node cache that frees its table when emptied, and were not
measured apart. Overriding `malloc` with mimalloc would also do, but Cargo would turn that on for any program that uses both
Larch and mimalloc.

## Saves beside a collection

The last close of a removed file frees its pages and blocks, which takes milliseconds for a segment. When another process had
collected, the saver held those last handles, and closed them all before its next save. On 5 million keys, on a loaded machine,
after a collection that freed about 120 MB, that save took 66 to 82 ms. With the files closed on another thread it took 3 to 32 ms
(four alternating runs each; the first with inline closing freed nothing, and is left out).
