# What the fixes since 0.3.0 cost a small night

`larch-fleet --vans 30 --depots 2 --keys 3000000 --edits 5000` ran alternately on ab976937 and 5c69774d, three times each, on an idle 32-core AMD EPYC. Each figure is the median run, with the range.

| | 0.3.0 | 5c69774d |
|---|---|---|
| The median van's night, in seconds | 12.45 (12.36 to 12.46) | 12.34 (12.20 to 13.27) |
| The last edit reached mainline, in seconds | 2.68 (2.44 to 2.76) | 4.33 (2.40 to 4.54) |
| The median van's download, in KB | 2,405 (2,405 to 2,406) | 2,408 (2,404 to 2,414) |
| Its upload, in KB | 88 | 88 |
| The busiest depot's processor time, in seconds | 16.8 (15.3 to 17.4) | 15.4 (15.3 to 19.4) |
| The largest depot's peak memory, in MB | 875 (865 to 915) | 912 (781 to 918) |

The last edit was later in two of three runs, which has not been traced. That night has no faults, devices or held work. Large nights, saves and searches have not been measured.

## The fixes after 0.4.0

`larch-fleet --vans 20 --keys 2000000 --edits 2000` ran three times on each build, in turn, on an otherwise idle machine of 32 cores. Every run reached the same root.

| | 0.4.0 | With the fixes |
|---|---|---|
| The night at the 99th percentile | 4.18 to 4.77 s | 4.29 to 4.42 s |
| A median van's download | 650 KB | 649 to 650 KB |
| The depot's processor | 6.4 to 8.5 s | 6.2 to 7.5 s |

So a small night of plain edits costs the same. That night has no review, splits, attachments or devices, and single saves and imports were not timed.

## Release 0.5.0

`larch-fleet --vans 30 --depots 2 --keys 3000000 --edits 5000` and `benches/scripts/time_program.sh 1000000` ran three times on each build, in turn, on an idle 32-core AMD EPYC. Every night reached the same root. The host kept the last run of 0.5.0 waiting.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| The night at the 99th percentile, s | 13.0, 13.1, 13.2 | 13.1, 12.7, 13.4 |
| The busiest depot's processor, s | 15.5, 12.6, 13.4 | 12.9, 12.4, 13.3 |
| Importing a million sorted rows, ms | 590, 526, 605 | 605, 565, 656 |
| The same rows shuffled, ms | 942, 874, 960 | 915, 972, 1,038 |
| Exporting them, ms | 142, 151, 171 | 150, 169, 198 |
| `larch put`, ms | 9.0, 9.7, 9.7 | 8.7, 9.7, 13.6 |
| **`larch get`, ms** | 5.4, 5.7, 5.8 | **7.1, 7.3, 9.3** |

Only `get` is clearly slower, by about 1.6 ms for each run of the program. We did not trace that. A command that only reads now takes care not to upgrade the replica, which is the likeliest cause.
Splits, review, reverts and check-ins were not timed.
