# How big a step of mainline is

A depot merges a step, encodes it, and only then serves it. A van applies a step only once it has all of it. At
`baseline` a night of 20,000 edits was one step, and the runner's log showed the link idle from 0.7 to 2.1 s while that
was merged and encoded, and the van idle until the download ended at 3.5 s.

| Rule | A step takes | Edits |
|---|---|---|
| Before (178cd9c) | a quarter of the backlog | 30,000 to 250,000 |
| Kept (ab9d9b4) | half the backlog, and at most three times the last step | 3,000 to 250,000 |

So steps start small, which gets the link going. They grow no faster than a depot outruns a thin link, and they shrink
with the backlog, which leaves little to apply after the last byte.

`larch-fleet --vans 6 --keys 2000000 --edits 3000 --congestion steady` (0.9% of the keys), on an otherwise idle machine with 32
AMD EPYC cores, with the runner's [early clock](baseline.md) fixed in both. Medians and ranges of three runs:

| | Before | Kept |
|---|---|---|
| Night, 99th percentile, s | 3.43 (3.41 to 3.47) | 2.51 (2.47 to 2.77) |
| Wire ratio | 0.107 | 0.110 |
| Van's CPU, s | 1.68 | 2.33 |
| Van's peak, MB | 157 | 213 |
| Depot's CPU, s | 3.6 | 4.6 |

The night is 27% shorter, for 3% more bytes and 39% more of a van's CPU: each step pays the codec's cost of learning
again, and rewrites inner nodes that the next rewrites too. A first trial on a loaded machine could not tell the rules
apart (3.56 to 3.66 s against 2.71 to 3.82 s).

The gain is seconds at each end of the night, so it matters to small fleets. Most of a day of 8 million edits should go
in steps of 250,000 under either rule. The rules were not compared at that size.

## Not built: applying a step block by block

A van could apply blocks as they arrive, and a depot serve them as they are encoded. That would give the overlap without
the extra bytes or CPU. But a step is signed over the list of all its pieces, so the depot's half needs another format,
and the van's half keeps a half-written tree alive for as long as a link stalls. It would also gain nothing on a step of under
18,000 edits, which is one block. The rule above took nine lines.
