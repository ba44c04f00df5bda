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

## Not tried

Compressing the runs would shrink the temporary file, which is as large as the data, at the price of CPU that a van
lacks. Sorted input could go straight to the tree with no file at all, but then the branch would be locked for as long
as a slow pipe takes, and a bad last row would waste a whole build.
