# Reading ahead across steps

**Problem.** A van kept 2.8 of its four cores busy. Each step begins with reading, while the cores wait, and ends with decoding, while the disk waits. We expected 0.5 s a step from filling those gaps.

## What was built

"Read the next run's first leaves while a run of a step ends" is in the history, and the commit after it takes it out again.

The next step's ranks count in a tree that does not exist yet. But a block begins with its outline, which needs no tree. So the ranks of the next step's first two blocks were traced back through
this step's inserts and deletions, and their leaves were read from the old tree, as one last range with no edits. The store kept them for the next pass. The count of reads did not rise, so the guesses were right.

## What each change gained

`benches/night.py --keys 120000000`, on a virtual machine with 32 AMD EPYC cores that ran nothing else. One build took the same 480,000 edits in four steps, with each setting in turn, six times.
Every row below the second also reads ahead. Cells are means, with the range of the seconds.

| Setting | Seconds | Cores busy | µs an edit | Peak MiB |
|---|---|--:|--:|--:|
| As it was | 9.2 (8.3 to 10.5) | 2.8 | 54 | 548 |
| Reading ahead | 8.9 (7.9 to 10.6) | 2.9 | 53 | 646 |
| 12 threads in place of 8, six blocks under way, three reading | 9.1 (8.4 to 10.6) | 3.0 | 56 | 718 |
| 16 threads, eight blocks, four reading | 9.5 (8.6 to 10.8) | 3.1 | 61 | 813 |
| Freed pages go back after 2 s, not 100 ms | 9.4 (8.7 to 10.4) | 2.9 | 56 | 781 |
| That, and huge pages | 8.7 (8.1 to 10.0) | 2.8 | 51 | 921 |
| Tasks of 32 leaves in place of 96, and of 512 lookups in place of 256 | 9.4 (8.2 to 10.7) | 2.9 | 56 | 669 |

**Nothing was kept.** No gain is larger than the spread of the runs, and each costs 100 MiB or more.

**We were wrong that idle cores were the gap.** More threads kept more cores busy, and each edit then took as much more processor. The cores busy also stayed the same from the fastest run to the slowest,
which they would not if the disk set the pace. We suspect that the four virtual cores share physical ones or their caches, but could not see that from inside the machine.

## What is left

The shares of a van's processor on parcels, from one profile on a busy machine:

| The delta's model | Rewriting nodes, with reading neighbours, hashing, packing and writing | Reading and picking old values | The rest |
|--:|--:|--:|--:|
| 27% | 44% | 22% | 7% |

The model is the format, and vans of 0.2 must still read it. Outside it no function has a tenth, on parcels, text or WKB. So 35 µs would take many gains of 1 or 2% each, or a cheaper format.

Direct writes were not built. All of `pwrite` is 2.6%, and the next step finds its parents in the cache that they would bypass.
