# The baseline

`baseline` is commit 152ae36: the first with the whole night working across processes, a README and a licence.
Its parent 9a2d9e6 ran 20 vans and a depot for three nights, on 5 million keys with 1,000 edits a van at
2 Mbit/s, and matched the model's contents and conflicts.

| Workload | Wire ratio | Night, 99th percentile | What the bytes need |
|---|---|---|---|
| scattered | 0.097 | 5 to 9 s | 1.35 s |
| clustered | 0.097 | 3 to 6 s | 1.35 s |
| opaque | 0.945 | 16 to 18 s | 13.3 s |
| Cambridge 2013 to 2014, five vans | 0.023 | | |

The times are from a 32-core machine with a load of 30 to 49. The strong codec was finished before sync was, so the
baseline already has it: later gains are in time and memory, and not in bytes.
