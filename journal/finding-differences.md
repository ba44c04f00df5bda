# Finding differences with no shared version

Two replicas hold nearly the same 2 billion keys and no version in common. The aim was a wire ratio of 1.5 or less
for scattered edits, with round trips that do not grow with the edits.

## The problem

The plain method descends both trees and lists short fingerprints of the children of each differing node. Arithmetic
said that it would miss the aim: an inner node has about 65 children, so a lone edit pays 130 bytes a level to find a
176-byte entry. It gets worse as edits get sparser, which is the direction in which a real replica lies. The cost
should follow the number of differences and not the fan-out.

## Options

All ship the differing entries with the same codec, which alone costs 0.32 at 10 edits and 0.20 at 20,000.

- **Lists.** Two bytes for each child. This is still the fallback; `MAX_CAPACITY = 0` in `fingerprint.rs` forces it.
- **Rateless table over entries.** An invertible Bloom lookup table of 8-byte symbols over every entry, doubled until
  it decodes.
- **Rateless table by level.** The same over the children of all differing nodes, a level at a time.
- **A polynomial sketch for each gap.** Two bytes for each difference allowed for, modulo 65,521.

Wire ratio on 5 million keys, with round trips in brackets:

| Edits | Lists | Table over entries | Table by level | **Sketches** |
|---|---|---|---|---|
| 10 scattered | 2.56 (4) | 0.49 (1) | 1.43 (4) | **1.04 (4)** |
| 1,000 scattered | 1.43 (4) | 0.42 (8) | 0.84 (12) | **0.56 (5)** |
| 20,000 scattered | 0.74 (5) | 0.38 (12) | 0.64 (16) | **0.46 (6)** |
| 1,000 clustered | 0.34 (5) | 0.41 (8) | 0.40 (10) | **0.34 (7)** |
| 20,000 clustered | 0.32 (5) | 0.37 (12) | 0.38 (15) | **0.33 (8)** |
| 1,000 opaque | 2.10 (4) | | | **1.24 (5)** |
| 1,000 short | 16.99 (4) | | | **2.32 (5)** |

Lists and sketches ran over the real protocol. The tables really code and decode, but their bytes are counted with no
framing, and their entries go as one block, both of which flatter them. They are in
`crates/transfer/examples/rateless_rival.rs` at commit ca3be65. Told by an oracle when to stop, the table by level
would reach 0.97, 0.63 and 0.52 on the scattered rows.

## Why sketches

The table over entries has the fewest bytes on scattered edits, and it is unusable. It reads every node at both ends:
493,000 here, where a descent reads 62 for 10 edits. That is 400 GB for each van at full size, or else an index that
every save must update.

The table by level loses on its symbols. A difference takes about 1.4 symbols, and each must hold an id that is unique
across a whole level, plus a check. A gap holds about a hundred items, so 16 bits name one, and an algebraic sketch
needs exactly one word for each difference. Its drawbacks are quadratic decoding and root finding. Neither bites here:
capacities are under 100, and each side finds its own roots by trying its own items.

A sketch is not rateless, so its capacity is guessed from the share of siblings that differed a level up. A wrong guess
falls back to a list. That is why the round trips are bounded by the height and not by the edits.

Sketches lose on clustered edits: the guess assumes that edits fall at random, so it fails at most levels, and costs two
or three more round trips for no fewer bytes. That is under 2 s at 600 ms, against 2.5 times the bytes on scattered edits.

## Details that mattered

- **Gaps are ranks.** Whatever lies between two identical nodes covers the same keys in both trees, however the boundaries
  moved. So a gap needs no keys, only counts, and the server keeps no state. Keys travel only to cut a long run.
- **The asker sends the summary.** The server then knows the result, and can send the entries in the same reply.
- **A check for each gap.** With 16-bit words, false matches are routine. Leaving them to the root check would have doubled
  the round trips of most large transfers. One check for each request would have failed too often, since two items of a
  gap share a word in 3% of gaps. Two bytes a gap send only that gap round again.

## Misses

Ten opaque edits cost 1.65, and short records 1.2 to 4.9: finding an edit takes 30 to 130 bytes whatever its size.
Values travel whole, because the server never sees the old one. A sketch of tokens within a value might halve the 0.20;
it was not tried.

## What fetching a tree costs

### Fetching trees

Wire ratio is the bytes both ways, with framing but without TLS, over the keys and new values of the net change.
These figures do not depend on the machine: `cargo run --release -p larch-transfer --example tree_costs 1000000 5000000`.
Each cell is the wire ratio, with the round trips in brackets.

| Keys | Edits | scattered | clustered | opaque | short |
|---|---|---|---|---|---|
| 1 million | 10 | 0.96 (4) | 0.61 (5) | 1.57 (4) | 4.91 (4) |
| 1 million | 100 | 0.62 (4) | 0.39 (6) | 1.30 (4) | 2.30 (4) |
| 1 million | 1,000 | 0.49 (5) | 0.34 (7) | 1.17 (5) | 1.99 (5) |
| 1 million | 4,000 | 0.47 (5) | 0.33 (8) | 1.16 (5) | 1.53 (5) |
| 1 million | 20,000 | 0.37 (5) | 0.32 (7) | 1.05 (5) | 1.17 (6) |
| 5 million | 10 | 1.04 (4) | 0.71 (5) | 1.65 (4) | 4.89 (4) |
| 5 million | 100 | 0.67 (4) | 0.40 (6) | 1.41 (5) | 3.05 (4) |
| 5 million | 1,000 | 0.56 (5) | 0.34 (7) | 1.24 (5) | 2.32 (5) |
| 5 million | 4,000 | 0.49 (5) | 0.34 (8) | 1.17 (5) | 2.07 (5) |
| 5 million | 20,000 | 0.46 (6) | 0.33 (8) | 1.14 (6) | 1.52 (5) |

A short record has about 25 bytes, which is less than it costs to find one. Round trips are about two for each level at
most. Past some 50,000 edits they also include one for each full window of requests.

A download that is cut every 200 KB at 2 Mbit/s, against an uncut one (`cargo test -p larch-transfer --test trees cuts_resume -- --nocapture`):

| Download | Bytes |
|---|---|
| A 6 MB clone | 1.07 times |
| The same, with mainline changing after every cut | 1.19 times |
| One 6 MB value | 1.09 times |
| A 3.7 MB reconciliation | 1.17 times |

A clone over TLS on the loopback interface, durable on disk, with both ends on one idle 32-core AMD EPYC
(`cargo run --release -p larch-transfer --example clone_speed 10000000`, nine runs), moves 267 to 282 MB of keys and
values a second, at a wire ratio of 0.355. With both ends on the same four cores and 3 million keys it moves 117 to 142.
