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
