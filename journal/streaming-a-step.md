# Streaming a step, and how a night starts

**The problem.** A step could not travel until it was whole, so steps could grow only by the ratio of the depot's speed to the vans'. At real size that ratio is near 1.
Small steps are also the dearest, since each rewrites the inner nodes above its edits. A depot that makes them has no cores left to decode commits, and so its steps stay small.

## The rivals

These figures are from a throwaway model, not from real nights. It has 8 million edits and 1.4 million parents. A van needs 11 µs an edit and 13 µs an inner node, which is 106 s for one pass.
A depot spends two fifths of its time on decoding, and its merges slow with small steps as a van does. Its speed is given as its time for the day in one step.
Three links need 190 s, and a yard 25 s. A stream comes 300,000 edits at a time. Each cell is the night in seconds, and the inner nodes that a van rewrites for each edit.

| Rule | Three links: depot 60 s | 120 s | 200 s | Yard: 60 s | 120 s | 200 s |
|---|--:|--:|--:|--:|--:|--:|
| 0.2: what fits before the links run dry | 192, 0.61 | 201, 1.07 | 329, 1.24 | 154, 0.62 | 202, 1.07 | 329, 1.24 |
| The same, and stream once steps are large | 192, 0.48 | 201, 1.02 | 329, 1.24 | 139, 0.48 | 196, 1.02 | 329, 1.24 |
| Stream all that waits, just before the links run dry | 191, 0.42 | 202, 1.01 | 325, 1.21 | 133, 0.42 | 196, 1.01 | 325, 1.21 |
| Gather the day, and stream it | 216, 0.18 | 242, 0.18 | 276, 0.18 | 133, 0.18 | 158, 0.18 | 205, 0.18 |
| A tenth first, and then the rest | 203, 0.26 | 234, 0.26 | 276, 0.26 | 130, 0.26 | 161, 0.26 | 215, 0.26 |
| Each step three times the last, with no streams | 204, 0.51 | 244, 0.47 | 321, 0.49 | 158, 0.51 | 205, 0.47 | 293, 0.49 |
| **Three times the last, streamed just in time** | 193, 0.39 | 208, 0.47 | 263, 0.49 | 131, 0.39 | 165, 0.47 | 242, 0.49 |
| Six times | 195, 0.41 | 213, 0.38 | 266, 0.39 | 135, 0.41 | 163, 0.38 | 230, 0.39 |

One step writes least and wins in yards, but leaves thin links idle for 24 to 48 s. We kept the rule that is near the best on thin links at every speed.

**Two wrong guesses.** We expected most from lifting the caps on a step's size and growth. That changed nothing, since the depot's speed binds first. And streams alone gain little:
the depot must also be willing to let the links run dry while it gathers. It does so for at most 8 s, because after 12 s its vans would try another depot.

## The stream

| Design | Verdict |
|---|---|
| Blocks with ranges and vouchers, traded by a protocol of their own | A second swarm. A block's range can already be read from it. Not built |
| Parts to the very end, from which the van puts the step together | A late van, or one of 0.2, could not trade with its neighbours until they had finished. Not built |
| **Parts until the step is published, and then the step** | Parts are runs of the step's own pieces, and travel as ordinary parcels. Only what is in flight at the change is lost |

So a stream is only a head start, and any failure in it falls back to the old way. The van goes on from its partial trees only if the signed step's manifest has the hashes of the parts that made them.
The roots are checked at the end as ever.

Our first version lost a megabyte at the change, because the swarm asks for pieces while their manifest is on its way. A download that begins with data now waits for its manifest.

The encoder gives its first blocks only after about 500,000 edits, so steps of under a million are not streamed.

## With real processes

A depot began with 48 commits of 50,000 edits decoded, among 6 million keys. One van took them through a relay of 500 KB/s. The builds had debug assertions, the replicas were in memory,
and the machine's load was 20 to 110. **The times are weak, and the count of steps follows the load.** The day touches 40% of the keys, which makes each further step far dearer than at real size.

| | Runs | Steps | Night, s | The van's writes, MB | Download, MB |
|---|--:|--:|--:|--:|--:|
| No step was streamed | 4 | 7 to 14 | 96 to 154 | 2,165 to 3,329 | 43.7 to 45.0 |
| The last step was streamed, on a later build | 1 | 4 | 87 | 1,181 | 40.9 |

The streamed night's bytes need 82 s. Every run ended on the depot's root. Trading parts on three links and in yards has not been measured.

**What the model missed.** Two of the first four runs were allowed to stream, and never did. We waited for ordinary steps to reach half a million edits, and so slow a depot's stop growing before that.
It now also streams once a step would take it five seconds.
