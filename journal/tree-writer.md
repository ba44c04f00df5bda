# One writer that seldom reads a neighbour

Under the local minimum rule an edit can move the cuts on both sides of its leaf. Done plainly, each edit reads three
leaves. A night's edits fall in different leaves, mostly not in memory, so that would triple the reads of the main job.
The same code must also import quickly, and other prolly trees lost their canonical form in exactly such fast paths.

## A firm cut is a wall

A cut that is a local minimum beats every key within 2 KiB. Those keys cannot be cuts, and keys further off cannot see
past it. So while it stays a minimum, nothing on one side affects the other.

Whether it stays one can be told from the edited leaf alone, provided that the writer knows that it was one. The other
side has not changed, and the parent has the cut's key. The leaf cannot show that a cut was firm, because half of the
window is in the neighbour. So each link carries one bit for that. It is a function of the contents, so it can be hashed.

| Way | Leaves read for an edit |
|---|---|
| Always read both neighbours (not built) | 3 |
| Skip them when a value keeps its length (not built) | 3 for every insert, delete or change of length |
| The bit in the parent | 1.10, of which 1.05 are rewritten anyway |

On 100,000 of a crew's edits to 10 million keys, the writer reads 101,983 nodes and writes 99,095. A shortcut for values
of the same length could save part of that 3%, so there is none. Every edit, on every level, takes one path.

## Rounds and tasks

A stream is applied in rounds of at most 4,096 leaves or 32,768 edits, and each round makes a whole canonical tree. That
bounds memory with no state between rounds. The cost is that the path where two rounds meet is written twice, a few
nodes in every thousand or more. The caller's thread queues the next batches meanwhile.

A level is divided among threads at firm cuts between two untouched nodes, so results need no stitching. An import has no
such cuts. There one thread merges and cuts, and all of them encode, hash and write, which levelled off near 9 million keys a second.

I expected the levels above the leaves to cost nothing. But edits to 0.4% of the keys touch nearly every parent, so that
level was one task, and on 16 threads it took longer than the leaves: 5 ms against 3 ms a round. Parents are already
in memory, so the writer now tests whether a cut between two of them survives, and divides there. It also routes edits
to children in parallel.

| 20,000 edits to 5 million keys in memory, a second | 4 threads | 16 threads |
|---|---|---|
| Inner levels on one thread (18c7e74) | 302,000 to 316,000 | 340,000 to 347,000 |
| Divided at cuts that survive (e71c739) | 325,000 to 383,000 | 446,000 to 473,000 |

These are three alternating runs on a machine that ran nothing else. Sixteen threads still gain little on so small a job.

On the real store, 100,000 scattered edits to 25 million keys took 1.8 to 2.1 s on 4 cores with the files dropped from
the page cache, and 1.2 to 1.5 s with them in it, on a very busy machine. Most of the processor's time was zstd's, and
10% was BLAKE3's. [What an edit costs a van](cost-of-an-edit.md) tells how both were cut.

## Testing it

Seeded histories are compared with a fresh import after every batch. Both use the same chunker, so that is checked
against a literal statement of the rule, and the golden roots came from a separate, naive program in Python.

Everything passed on the first run, so I broke the code in eight ways to see whether the tests could fail. One break
went unnoticed: ending a task at a soft cut. Soft cuts are rare, and both tasks must reach the same one. Forty rounds of
denser random edits missed it too. A test whose keys are chosen to make most cuts soft catches it at once.

## Speeds that the design page gave

These were measured on earlier builds, with the reference records of about 200 bytes.

### Speed

The tree alone, on 5 million keys held in memory. Ranges cover the medians of three runs on a 32-core AMD EPYC
virtual machine.

```sh
MIMALLOC_PURGE_DELAY=-1 RAYON_NUM_THREADS=4 cargo run --release -p larch-tree --example speed -- 5000000
```

| Operation | Threads | A second |
|---|---|---|
| Import | 4 | 13.6 to 14.8 million keys |
| Apply scattered edits to 0.4% of the keys | 4 | 490,000 to 510,000 edits |
| Diff those versions | 4 | 0.9 to 1.0 million differences |
| Apply one edit at a time, through 4 levels | 1 | 41,000 to 45,000 edits |
| Random `get` | 1 | 0.63 to 0.89 million; 0.9 to 1.2 million on 1 million keys |
| Scan, without touching the values' bytes | 1 | 26 to 27 million keys; 73 to 78 million with `next_borrowed` |

### A van learning a step

The whole of `larch sync`, with decoding and the final sync to disk, for 100,000 scattered edits to 25 million keys. Ranges
cover five of six runs on the same machine. Other work slowed the sixth, by up to 2.3 times. *Cold* means that the van's files were
dropped from the page cache first.

```sh
cargo build --release -p larchdb --bin larch --example load_workload
benches/scripts/learn_a_step.sh target/release/{larch,examples/load_workload} /tmp scattered 25000000 100000
```

| Cores | Edits a second | Processor time an edit |
|---|---|---|
| 4 | 143,000 to 163,000 | 20 to 23 µs |
| 4, cold | 91,000 to 104,000 | 26 to 30 µs |
| 1 | 46,000 to 52,000 | 19 to 22 µs |

An edit writes 2.1 KB, and from cold reads 6 KB.

### What an edit and a diff touch

Both tables come from `cargo run --release -p larch-tree --example edit_cost`. The first has 200,000 single edits to
a million keys: a third insert, a third delete, and a third change a value and its length.

| Data | Leaves read | Leaves written | Most written | Levels |
|---|---|---|---|---|
| Random keys | 1.10 | 1.05 | 4 | 4 |
| Sequential keys | 1.10 | 1.05 | 4 | 4 |
| Keys that share 200 bytes | 1.15 | 1.09 | 5 | 5 |
| Keys that share 900 bytes | 1.25 | 1.17 | 3 | 9 |
| Values of 0 to 16 bytes | 1.06 | 1.01 | 4 | 3 |
| Values of 1 byte to 8 KiB | 1.23 | 1.08 | 4 | 4 |

Keys are stored whole, so very long ones leave three or four entries in a node, and make a tree tall.

| Scattered edits | 1 million keys: nodes written | Read by the diff | 10 million keys: nodes written | Read by the diff |
|---|---|---|---|---|
| 1 | 4 | 8 | 5 | 10 |
| 10 | 28 | 56 | 33 | 66 |
| 100 | 209 | 418 | 270 | 541 |
| 1,000 | 1,568 | 3,136 | 2,086 | 4,167 |
| 10,000 | 9,881 | 19,731 | 15,606 | 31,182 |
| 100,000 | 42,527 | 84,821 | 99,095 | 197,830 |
