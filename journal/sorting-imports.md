# Sorting imports

## The problem

The tree's one writer takes ascending keys. Import takes rows in any order, the last row of a key wins, and a van
must do it for 2 billion keys (420 GB) in under 1 GiB. With piles of about 100 MB that is more than 4,000 sorted runs.
The fastest versioned peer imports 841,000 keys a second, so the sort had to cost well under half a microsecond a row.

## What was chosen

- Parsers pack rows end to end into small chunks, each row with its line number. Ordering by key and then line makes
  the order total, so no step has to be stable, and a repeated id can name its lines without a table of ids.
- A pile is sorted through 32-byte slots that hold the 16 bytes after the prefix that all its keys share. Keys such as
  `parcel/00/004/...` agree for their first 12 bytes or more, so the plain first bytes would have decided nothing.
- All runs go into one nameless file. There is no limit on open files to meet, and nothing to clean up after a kill.
  A pile that continues the last run joins it, so sorted input makes one run and is never rearranged.
- Values over 8 KiB go to the file at once, and a reference is sorted. Otherwise a merge of 4,000 runs could hold
  4,000 values of 64 MiB.

## The merge: a heap, or rounds

A heap puts every row through one thread. The rival reads a window of every run, takes all rows up to the least of the
windows' last keys, and sorts that lot with the code that made the runs.

Seconds to merge 5 million shuffled reference rows (1.14 GB) and turn them into edits, two runs each, on a shared
32-core machine, with `cargo run --release -p larch-formats --example time_reading FILE`. For the lower rows the piles
were shrunk 400 times, to get the number of runs that the full data has.

| Runs | Cores | Heap | Rounds |
|---|---|---|---|
| about 12 | 4 | 0.85, 0.94 | 0.44, 0.47 |
| about 12 | 32 | 0.63, 1.05 | 0.70, 0.77 |
| about 4,300 | 4 | 3.55, 4.17 | 0.85, 0.89 |
| about 4,300 | 32 | 3.37, 4.25 | 0.83, 0.86 |

Rounds won, four times over at the size that matters. The heap uses about half the memory there (220 MB against 340 MB
on 4 cores). It is in commit 61f73d6, behind the feature `heap-merge`. The spill file was in the page cache in all of
these runs; at full size both would read 28 KiB at a time, and only rounds would have many reads in flight.

Two guesses were wrong. The comparison was expected to be decided at 32 cores, but with few runs the heap is as good
there: a profile of rounds shows about 40% of its samples in idle workers looking for work, and 4 cores beat 32. And
more cores cost memory, 750 MB against 450 MB with the same buffers, probably because each thread's allocator keeps pages.

## What failed

The first pipeline ran its last stage, which feeds the sorter, as a job on rayon's pool. That stage sometimes waits for
the previous pile's sort, which uses the same pool. A worker in the middle of the sort stole the stage, and waited for
itself. Every test passed, and so did sorted input of 5 million rows; the first shuffled file hung. The stages now have
threads of their own, and only work that never waits goes to the pool.

## The size of the temporary file

At first the file was plain, and lasted until the save ended: compressing seemed to need CPU that a van lacks. Then
100 million rows (20 GB, and 7 GB once stored) filled a 24 GB disk. Two changes followed. The merge punches a hole
behind each run as it reads, so the store grows into the room that the file gives up. And runs are written as frames of
16 KiB, so that a merge of thousands of runs holds no more of each than before.

LZ4 was the first codec, in commit 16b77a2, on the guess that it would leave under half and cost far less than Zstandard.
Both halves were wrong: a parcel is mostly digits, which have few matches and need entropy coding.

| Codec, on 16 KiB of reference rows | Share of the JSON Lines | Microseconds a row, to pack and unpack |
|---|---|---|
| none | 0.90 | 0 |
| LZ4 | 0.54 | 0.46, 0.07 |
| Zstandard -1 | 0.52 | 0.47, 0.12 |
| Zstandard 1 | 0.35 | 0.58, 0.19 |
| Zstandard 1, matches of 7 bytes or more, 2,048 table entries (chosen) | 0.35 | 0.49, 0.16 |

No codec was free, beside an import that costs about 1.6 microseconds a row in all. So the first gigabyte stays plain:
imports of up to 5 million rows compress nothing, and the file tends to 0.35 of a large input.

`larch import` of 20 million reference rows (4.56 GB, and 1.58 GB once stored) on 4 cores, three runs of each order:

| | Plain | LZ4 and holes | Zstandard after 1 GB, and holes |
|---|---|---|---|
| Peak disk, file and store together | 5.68 GB | 2.46 to 2.53 GB | 2.21 to 2.29 GB |
| Of that, beyond the finished store | 4.10 GB | 0.88 to 0.95 GB | 0.63 to 0.71 GB |
| Peak memory, sorted | 223 to 244 MiB | 229 to 244 MiB | 208 to 236 MiB |
| Peak memory, shuffled | 390 to 446 MiB | 380 to 409 MiB | 411 to 429 MiB |
| CPU seconds, sorted | 30 to 35 | 41 to 42 | 42 to 47 |
| CPU seconds, shuffled | 38 to 43 | 50 to 55 | 48 to 53 |
| Seconds, sorted | 17 to 36 | 24 to 36 | 22 to 38 |
| Seconds, shuffled | 18 to 37 | 42 to 45 | 16 to 38 |

Other work shared those cores, at a load of 40 to 160, so the elapsed times decide nothing and the CPU times are the
guide. The aim of no slowdown was missed where the CPU is the limit: it is about 37% for sorted rows, and 25% for shuffled.
These files fitted in the page cache. Where the disk is the limit, 0.4 of the bytes should be quicker, but that was not
measured. With piles shrunk 400 times, to make thousands of runs, peak memory was 319 and 371 MB, against 353 and 357 MB.

## Not tried

Sorted input could go straight to the tree with no file at all, but then the branch would be locked for as long
as a slow pipe takes, and a bad last row would waste a whole build.
