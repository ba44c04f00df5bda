# Mainline deltas, or the crews' own changes

A van must learn what every other crew did. Either a depot encodes the net change between two mainlines (*deltas*), or
mainline is a list of commits, and vans fetch each one as its crew encoded it and merge them (*changes*). With changes a
depot encodes nothing, and no van downloads its own day again.

0d07192 is the trial of changes. e2f15df reverts it, and is the same code with deltas. We kept deltas.

## The same nights on both

`larch-fleet --congestion steady`, at 2 Mbit/s and 50 ms, on 32 AMD EPYC cores that ran nothing else, with the runner's
[early clock](baseline.md) fixed in both. Each cell is deltas / **changes**, the median of three runs. All passed the model.

| Vans × edits, keys | Wire ratio | Night, 99th percentile, s | Its ranges | Van's CPU, s | Depot's CPU, s |
|---|---|---|---|---|---|
| 8 × 10,000, 8 million | 0.103 / **0.092** | 9.2 / **9.4** | 8.7 to 9.8 / **9.3 to 9.6** | 11.8 / **11.3** | 20.2 / **11.1** |
| 20 × 1,000, 5 million (a) | 0.100 / **0.099** | 5.0 / **5.2** | 5.0 to 5.8 / **4.1 to 5.6** | 4.0 / **4.6** | 8.2 / **5.7** |
| The same, clustered (a) | 0.101 / **0.092** | 2.8 / **2.3** | 2.6 to 3.0 / **2.3 to 2.6** | 1.3 / **1.5** | 3.5 / **2.4** |
| 60 × 100, 1.5 million | 0.100 / **0.130** | 2.6 / **5.0** | 2.5 to 2.6 / **4.9 to 5.4** | 0.8 / **1.6** | 2.8 / **3.9** |
| 20 × 200, 1 million, 600 ms | 0.104 / **0.114** | 5.7 / **6.2** | 5.7 to 5.8 / **6.2** | 0.5 / **0.8** | 1.4 / **1.2** |

(a) The virtual machine's host was busy, so these times are rough. The first row edits 1% of the keys, and the rest 0.4%.

Changes win on large commits: 11% fewer bytes and little over half the depot's CPU. But a van's own day is an eighth of
that fleet's, and deltas send it back. Seven eighths of their download ratio, 0.105, is 0.092, the same as changes. Among
800 vans that gain should vanish. Changes lose on small commits, each of which pays for a signature, a request and the
codec's learning: 30% more bytes and twice the night at 100 edits.

## How fair the trial is

In the trial a van is a full merging replica. It keeps every change and the index of who wrote what, and needs each
commit's base mainline. The real rival would have the depot send explicit states for the keys that collide.

- **That hurts changes** in a van's CPU, memory (about 140 MB against 67 in the fourth row) and disk. The real rival would do no
  merging, so some of the fourth row's time is the trial's. Its bytes are not.
- **It flatters them** in bytes: no collided states travel, and a depot does not encode them. Every run was also one
  night on which all crews began from one mainline that every van had. A change whose base a van lacks needs whole values.

## What the runs do not show

These are arguments, and were not measured.

| Case | Deltas | Changes |
|---|---|---|
| A van a month away | Reads a chain in which each step is based on the last, or one direct step | Reads every commit, and must hold each one's base: an old tree, of which a van has room for about one |
| A crew a month away | The depot rebases its work once, for everyone | Every van needs that old base, or whole values |
| Hot keys, or a wipe and its restore | Only a step's net change travels | Every write travels |
| Relaying | A few large parcels. Two leading depots make two chains, which share no pieces | Many small ones, but the same whichever depot leads, and useful with no depot in reach |
| A van's disk | Its own changes, and stored steps | Also old bases; in the trial, all changes and the index |

## The choice

For 800 crews that each make one large commit from last night's mainline, the two should tie on bytes and time, and changes
would save depot CPU, which is not scarce. They are also the neater design across a failover. Deltas are the better one
overall because their cost hardly depends on how crews work: 0.100 to 0.104 in every row, against 0.092 to 0.130. A van
that is in reach by day commits as often as once a minute, which is the case that changes handle worst.
