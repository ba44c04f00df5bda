# A depot's sorted sweep

**The problem.** Decoding was [three quarters of a depot's night](a-depots-timeline.md). Each commit read its own parents and leaves through the page cache, and the merge counted on finding them there.

Unless it says otherwise, each figure is one run of `benches/night.py` on an idle virtual machine with 32 AMD EPYC cores: 1.2 million edits to 300 million parcels. Its disk's floor
varied from 11 to 19 s between runs, so differences of two seconds mean little.

## Where the processor went

A profile of 0.3, at 183 µs an edit, had 54% in the kernel. Two kinds of spin lock took 10%. One symbol took 15%. Our script cut its name short, but on another machine the like was `finish_task_switch`.
So the extra cost of 32 threads was in waking them and in queueing for the disk, and not in the allocator, which had 4%. With the sweep the kernel has 18% of 113 µs, and the delta's model about 40%.
No thread has over 1.3% of all the time, so there is no serial stretch left to remove. The cores are idle while the lap waits for the disk.

## First design: one sweep after another

Commits that came during a sweep shared the next, and each could be four times the night's work so far.

| | Seconds | µs an edit | KB read |
|---|--:|--:|--:|
| 0.3 | 20.8, 23.5 | 183, 165 | 6.1 |
| Sweeps, joining reads across gaps of 8 KB | 23.3, 20.0 | 186, 172 | 6.0 |
| Across 20 KB | 21.0 | 131 | 8.3 |
| Across 50 KB | 18.7 | 157 | 18.0 |

That gained nothing, for two reasons.

1. **A thin sweep is as slow as no sweep.** The first 17 commits took 6.5 s, and the other 103 took 6.
2. **The encoder went back to the disk.** Over a gigabyte was read after the last sweep. It needs the neighbours of each new key, which the page cache used to have.

## Second design: a sweep that goes round

Commits now join the sweep wherever it is, so those that arrive over a second or two share one lap. The merge notes the neighbours for the encoder.
These builds also have the van's new writer, and all but the marked one have huge pages.

| | Seconds | µs an edit | KB read | Peak, MiB |
|---|--:|--:|--:|--:|
| 0.3 | 19.1 | 161 | 6.1 | 3,259 |
| The new build with its sweep turned off | 23.1 | 188 | 6.0 | 2,446 |
| With the sweep | 20.1, 28.8 | 126, 113 | 4.0 | 4,956, 5,393 |
| The same, without huge pages | 17.7 | 116 | 4.1 | 5,051 |
| 0.3, held to 6 GiB | 28.7 | 172 | 11.2 | 2,414 |
| The sweep, held to 6 GiB | It did not end | | | |

The run of 28.8 s stood still for nine. [D101](bugs/D101-a-depot-stood-still-twice.md) has that and the last row.
The lap took 10 s here, because a van's narrower gaps left it almost no reads to join. So the sweep now has its own gap of 24 KB. On a disk with 400,000 reads and 3 GB a second, we work out that 8 and 20 KB are about level.
`docs/evidence/depot-costs.md` has the result.

**The cost is a later start.** The second step came at 12 s, where 0.3's came at 3, and links with nothing in hand are idle meanwhile. So a lap takes everyone only if it looks like ending within ten seconds.
A real day would not, and goes in laps that double. That has been tested only as a pure function.

## A fleet of 800 vans

Its depots had eight cores and a warm cache, and ran the first design. Their peak memory rose from 2.5 to 5.5 GB, and the followers' first steps came 7 to 11 s after the leader's. We made three changes, and timed none by itself.

- A sweep keeps no leaf that the system has cached.
- It has a third of the cores, and at least four. It had twelve threads.
- A depot has only 1 MiB of commits on the way from each other one, and those of its leader's step skip the queue. It had asked for 192 commits from each at once.

## What did not land

| Idea | Verdict |
|---|---|
| Huge pages beyond a depot's first gigabyte ([the patch](a-depots-huge-pages.patch)) | No gain shows above |
| One visit to a leaf for decoding, merging and encoding | Not built. A commit is checked against its id and made durable before it merges, and that needs its last key. So a leaf is read once and kept packed. The merge unpacks it to find its edits, and again to write them |

## Ten steps

A depot counted as swamped only while every core had a commit to decode. It now stays so until every commit that came in a crowd of eight is stored. The seven days above that used sweeps and ended had three to six steps.
Ten was rare before, so that does not prove it gone.

## Less memory than data

This is the only pair that ended. It had 48 commits on 30 million keys (2.3 GB), four cores and a limit of 2 GiB, on a machine whose load was 60 to 100.
The sweep took 29.0 s and read 24.1 KB an edit. 0.3 took 30.9 s and read 16.4. So no gain is shown yet.
