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
