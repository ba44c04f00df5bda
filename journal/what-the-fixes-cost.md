# What the fixes since 0.3.0 cost a small night

`larch-fleet` with its defaults (10 vans, 1 depot, 1 million keys) ran alternately on ab976937 and e759e4c0, three times each, on an idle 32-core AMD EPYC. Each figure is the median run, with the range.

| | 0.3.0 | e759e4c0 |
|---|---|---|
| The median van's night, in seconds | 0.99 (0.99 to 1.00) | 0.98 (0.95 to 1.00) |
| Wire ratio | 0.108 | 0.108 |
| The depot's processor time, in seconds | 0.79 (0.79 to 0.81) | 0.83 (0.74 to 0.84) |

That night has no faults, devices or review. Large nights, saves and searches have not been measured.
