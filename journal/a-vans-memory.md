# Keeping a van within 1 GiB, and within 30 MB at rest

## Large values

**The suspects were innocent.** By reading, a block of conflicts could hold 640 MiB, eight at a time. That is only the bound on what a
block may claim. A value over 4 KiB is never loaded for one, and only depots sign steps: 140,000 conflicts over values of 4 KB
took 466 MiB to learn. Nor does a parcel's total output matter, since it streams to disk. That is the missing quota, not memory.

Real processes on four cores found other faults. The figures are peak MiB.

| Case, with values of 64 MiB | Before | After | Cause |
|---|--:|--:|---|
| Merge 20 commits | 1,380 | 220 | Each commit's cursor held one write ahead |
| Merge 12 writes to one key | 1,533 | 183 | A key's contest held every write, though only the latest count |
| Cherry-pick small edits over 20 values | 1,364 | 218 | A batch was weighed by one side, and then loaded the other |
| Send 20 commits | 2,782 | 544 | Up to eight were encoded at once |
| Send 12 writes to one key | 3,312 | 778 | The same |
| Send 6 random values | 1,134 | 735 | Two huge blocks were encoded at once, each with about eight copies |
| List conflicts as JSON | 1,087 | 376 | The sides were joined and copied twice |

A heavy write is now dropped after it is weighed, and read again by the path that earlier writers already used. A van codes one
delta at a time. Letting light jobs overlap would need each job's weight in advance, which a commit does not state.

It costs time where values are huge: merging the 20 commits went from 2.0 to 2.3 s to 3.4 to 3.6 s, and sending them from 10 to 13 s
to 16 to 18 s. A day of 400,000 ordinary edits did not change: a whole round of import, sync and merge took 21.3 s before and
21.4 s after, as medians of four.

**The allocator.** Returning pages at once cut 2,784 to 1,931 MiB, before the encodings took turns, but made the merge three times
slower. Blocks of 32 MiB or more now bypass mimalloc instead. That left 100,000 values of 4 KB among 100 million keys at 1,029 MiB.
A wait of 100 ms in place of 1 s gives 946. It slows the encoding of 400,000 edits by 8% (3.72 to 4.03 s, medians of seven) and their
applying by 1%, so only vans use it. A van encodes one crew's day, and a depot encodes the night.

**Not solved.** A `State` holds all the sides of its key, so sixteen sides of 64 MiB exceed the limit. Sides would have to load lazily, in the
public API too. Four searches at zstd's level 19 keep the margin thin for values of some kilobytes.

## At rest

The 36 to 46 MB of an idle server did not recur at 12 or 100 million keys: it held 25 MB. The benchmark had run the server, alone among
its commands, on all 32 cores. The size of the store had nothing to do with it.

| MB, 40 s after a day of 400,000 edits | 4 threads | 32 threads | 32 threads, after |
|---|--:|--:|--:|
| The program's and libc's files | 17.1 | 18.3 | 18.1 |
| mimalloc's pages | 5.8 | 14.2 | 11.5 |
| glibc's heap, stacks and the rest | 2.0 | 9.5 | 3.1 |
| In all | 24.9 | 42.0 | 32.7 |

An idle store now has the pool's threads free their zstd contexts and their epoch's garbage. What is left grows by about 0.3 MB a thread,
and rayon's global pool cannot end its threads. Unmapping the program's own pages would meet the aim on paper and free nothing, so it was not done.

## Peaks in 0.2

### Large values, measured

A van's peak memory on four cores, by `/usr/bin/time`, in one run each of 0.2. The values are repetitive text unless a row says otherwise.
All but the row of 100 million keys were run with the allocator's wait at 1 s, as on a depot, which takes somewhat more.

| Data | Import | Send | Learn | Merge or cherry-pick |
|---|--:|--:|--:|--:|
| 20 values of 64 MiB, each in conflict with a small one | 233 MiB | 590 MiB | 412 MiB | 248 MiB |
| 12 values of 64 MiB, each rewritten by two vans | 242 | 729 | 524 | |
| 6 random values of 64 MiB, rewritten | 467 | 782 | 337 | |
| 20 commits of one 64 MiB value each | | 544 | | 220 |
| 130,000 values of 4 KB, each in conflict with a small one | 310 | 896 | 657 | |
| 100,000 values of 4 KB, among 100 million keys | 436 | 946 | | |
| 64 MiB values of zeros, as JSON escapes | 967 | | | |

`get`, `conflicts` and Rust's `stored_conflicts` read a conflict's sides one at a time. Whatever changes or compares one holds it whole,
and so do HTTP's JSON answers and Python. A van that overwrote a conflict with 18 sides of 64 MiB took 1,323 MiB to send that; only learning
it took 388. A key's `history`, and a merge of its fields, likewise hold all the values that they cover.
