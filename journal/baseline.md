# The baseline

`baseline` is commit 152ae36: the first with the whole night working across processes, a README and a licence.
With 20 vans and a depot, 5 million keys and 1,000 edits a van at 2 Mbit/s, it matches the model's contents and conflicts.

Both columns below come from the runner of 16b9dc2 (`--larch PATH --congestion steady`), on an otherwise idle machine
with 32 AMD EPYC cores. Each is the median of nine nights, in three runs that took turns; the worst is in brackets.

| | Scattered: `baseline` | 16b9dc2 | Clustered: `baseline` | 16b9dc2 |
|---|---|---|---|---|
| Night, 99th percentile, s | 4.17 (4.61) | 2.91 (3.06) | 3.14 (3.22) | 2.35 (2.47) |
| Over what its bytes need | 3.1 | 2.1 | 2.3 | 1.7 |
| Wire ratio | 0.097 | 0.100 | 0.097 | 0.100 |
| Van's CPU, s | 1.85 | 1.82 | 0.68 | 0.71 |
| Van's peak, MB | 194 | 190 | 149 | 89 |

The night is 30% and 25% shorter for the same CPU and 3% more bytes. That is what [smaller steps](step-sizes.md) do:
they overlap the work. The strong codec was finished before sync was, so the baseline already has it. Its parent
9a2d9e6 had wire ratios of 0.945 on opaque and 0.023 on Cambridge; neither was timed again.

## The first times were wrong

This page once gave 5 to 9 s and 3 to 6 s. The machine was loaded, and the runner of that day stopped its clock one
commit early. It calls a mainline whole when it has the base's commits plus one for each van, and it counted the base's
before the import had been merged. It now merges the import first, and checks that the mainline which stopped each clock is the night's last.
