# Where nodes end

The rule for cuts fixes every root hash, so it cannot be changed later. It decides how many bytes an edit rewrites,
whether a node's size has a bound, and whether one tree can be built by several threads.

## The rivals

I read how three projects choose.

- Noms (`go/types/rolling_value_hasher.go`) rolls a hash over 64 bytes of the encoded entries, and cuts when 12 bits are set.
- okra (its README) cuts where the hash of key and value is below a constant.
- Dolt (`go/store/prolly/tree/node_splitter.go`) hashes only the key, and compares it with the hazard of a Weibull
  distribution at the node's size so far, in floating point, between 512 bytes and 16 KiB.

I modelled each, and two more, on a million reference records with their real sizes in a node, and made 50,000 of a
crew's edits one at a time. The models share one hash function, and the rolling one looks only within a record. The
last row is the product's own chunker. The program is `crates/tree/examples/rival_rules.rs` in commit 92a0b01,
removed in 3776b4f.

| Rule | Mean leaf | Smallest | Largest | Leaves rewritten | Worst | Bytes rewritten |
|---|---|---|---|---|---|---|
| Rolling hash (Noms) | 4,540 | 188 | 45,993 | 1.030 | 2 | 9,031 |
| Threshold on key and value (okra) | 3,890 | 188 | 46,562 | 1.043 | 2 | 7,728 |
| Threshold on the key | 3,893 | 186 | 47,878 | 1.006 | 2 | 7,644 |
| Weibull (Dolt) | 3,816 | 577 | 7,573 | 1.073 | 12 | 4,376 |
| Lowest hash 2 to 6 KiB ahead | 4,174 | 2,105 | 6,142 | 1.033 | 8 | 4,625 |
| Local minimum, long gaps split | 4,004 | 2,104 | 8,189 | 1.015 | 3 | 4,564 |

Counting leaves misleads. A constant threshold rewrites the fewest, but an edit is likelier to fall in a large leaf,
so it rewrites twice the mean size. In bytes the last three rules are level: Weibull writes 4% less than the local
minimum, with leaves that are 5% smaller.

So bytes did not decide it. Weibull and the window ahead measure from the previous cut. A moved cut can therefore move
the next, twelve leaves in the worst case here, and no thread can start in the middle of a level. The local minimum
looks 2 KiB each way and no further, and needs only integers.

## The edges

- Both ends of a level act as cuts that beat every key. No node but a root is then under 2 KiB, the last included, and
  the right edge needs no code of its own.
- I first meant a level that fits in 8 KiB to be one root. That makes a cut depend on the size of the whole level, so a
  shrinking tree would need a separate step to look at its top. I dropped it. The price is one more small level for
  trees whose top is between 4 and 8 KiB.
- Entries are at most 2 KiB, so the middle of a gap over 8 KiB always holds a place to cut.

## What came of it

Two billion keys streamed through the writer in 417 s and 205 MB, on a shared machine, and no node was over 8,192 bytes.
The sizes are in [the table below](#node-sizes).

The aim of 1.1 leaves for each edit holds for five of six kinds of data. It fails, at 1.17, for keys of 910 bytes, where a
leaf has three or four entries and so one key in three or four is a boundary. Storing a node's common prefix once would
shrink such nodes, but an entry's size would then depend on its node, and the cuts on each other. I did not try it.

XXH3 is not a cryptographic hash, so someone can choose keys with rising priorities. Sizes stay bounded and roots stay
canonical, which a test checks, but an edit then reads the whole run of soft cuts around it.

## Node sizes

Two billion keys through the writer, in bytes: `cargo run --release -p larch-tree --example node_sizes`.

| Level | Nodes | Mean | Smallest | Median | 99th percentile | Largest |
|---|---|---|---|---|---|---|
| 0 | 97,017,623 | 4,002 | 2,093 | 3,700 | 7,767 | 8,192 |
| 1 | 1,572,563 | 4,014 | 2,084 | 3,774 | 7,739 | 8,129 |
| 2 | 25,529 | 4,007 | 2,084 | 3,709 | 7,739 | 8,129 |
| 3 | 418 | 3,973 | 2,084 | 3,579 | 7,674 | 7,999 |
| 4 | 5 | 5,438 | 2,929 | 5,464 | 8,064 | 8,064 |
| 5 | 1 | 329 | 329 | 329 | 329 | 329 |
