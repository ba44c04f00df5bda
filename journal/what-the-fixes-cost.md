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
