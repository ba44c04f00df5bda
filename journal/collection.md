# What a collection costs, and when it runs

**Problem.** A van's collection copied more than the night itself had written. A depot's walked every kept version on one core,
after every night, to free almost nothing. `verify` and `backup` used the same walk.

## How much to leave dead

Scattered edits kill about one leaf in eight each night, evenly, so no segment ever empties by itself. To free a night's garbage a collection must
copy live leaves, and the less it leaves dead, the fuller the segments that it copies.

The store alone: 1 million records, segments of 512 KiB, and each night four saves of 0.1% of the keys and a collection. Figures are for
nights 101 to 150, one run each, and sizes are over the size after import. The saves wrote 3,208 bytes an edit under every rule.

| Dead bytes left, for each live one | Size at rest | At the peak | Copied, bytes an edit | In all |
|---|--:|--:|--:|--:|
| 1/8, and no segment a third dead (0.1) | 1.13 | 1.31 | 3,932 | 7,140 |
| 1/5 | 1.20 | 1.38 | 2,666 | 5,874 |
| **1/4, and no segment half dead** | 1.25 | 1.43 | 2,149 | 5,357 |
| 1/3 | 1.34 | 1.52 | 1,640 | 4,848 |
| 1/2 | 1.50 | 1.68 | 1,077 | 4,285 |

A quarter is the most that keeps the peak under 1.5, with a little room for a van's own history. The rule for single segments had to move
too: the emptiest are now about 40% dead, so "a third" alone would have taken them all.

A van's own history has since grown: it keeps the evening's version, which is about 0.12 of the store. In the scale model the peak is now 1.62, and 5.7 KB are written for an edit.
The aims are 1.5 and 4.8, and the table shows that whole nodes cannot meet both: the first would need about 1/8, and the second about 1/2. We kept a quarter. Vans have room
to spare, and one that has not collects harder by itself. Other old mainlines were 0.09 of the peak and never reached back to the night's start, so their share fell from an eighth to a thirty-second.

Room matters more than wear when the disk is nearly full. So a collection never leaves more dead than the disk has free, down to a sixteenth.
A separate, thorough mode for `larch gc` was considered and not built: a van that runs it from a script each night would pay the old price.

## Marking on all cores

| Option | Verdict |
|---|---|
| A task for each subtree, with atomic marks | Not built. Which path reaches a damaged node first would depend on timing, and repair asks peers by that path. The simulator would not replay |
| **Rounds: all cores read nodes and drop the children that are marked already, and one thread marks the rest** | The same course every time. The serial part is one bit for each live node, and not for each link of each version |
| Keep the marks of commits' changes, which never die, between collections | Not built. It is the one way to make a depot's marking independent of its age, but wrong marks on the disk would lose data, and mending moves children. It needs its own safety argument |

Nearly all that marking reads are parents of leaves, and a child's place is stored in front of its parent's packed bytes. So those are no longer unpacked (5cf2742).

Roots wait until a round is full, so that thousands of small changes share one. `verify` still finishes each tree before the next, so
that damage is blamed on the same record as before.

A depot with 4 million keys and ten nights of four steps (850 to 880 MB), from a cold page cache, on an idle virtual machine with 32 AMD EPYC cores. Seconds, as the median and range of three
alternating runs of `benches/scripts/time_upkeep.sh`. The collection had just been run, so it only marks.

| | cd4d6d8 | 65e7b66 |
|---|--:|--:|
| `gc` | 1.15 (0.97 to 1.24) | 0.26 (0.23 to 0.28) |
| `verify` | 4.02 (3.95 to 4.20) | 1.05 (1.01 to 1.25) |
| `backup` | 5.84 (5.71 to 6.20) | 2.87 (2.84 to 3.04) |

That is 4 times quicker on 32 cores, and not 32, and it costs more processor: 1.3 times as much to mark, 1.8 to verify and 2.4 to back up. We did not
profile why, nor measure what that disk can do. A backup still writes and syncs one segment at a time.

## Following what a pass replaced

The plan was for a pass to list the nodes that it replaces, so that a collection need not mark. We measured first. These are the shares of the collections' processor time, from a profile of
`cargo bench -p larch-store -- 4000000 nights` on a busy machine. It keeps one version, where a van keeps several.

| Copying | Closing and removing files | Marking | Reading footers | Other |
|--:|--:|--:|--:|--:|
| 70% | 14% | 8% | 7% | 1% |

So a list would save about a twelfth of the work, and none of the bytes written. It would also be a second way to decide what is dead, and a wrong one loses data: a replaced node may still be reached from a branch,
a tag, a pin or the evening's version. **It was not built.**

The aim of 4 KB written an edit is therefore set by the table above and by the count of steps. One step writes 2.2 KB, and a quarter left dead adds 2.1. Only leaving a third dead would meet it, at 7% more disk. We kept the quarter.

## Reaching 4 KB

We modelled the other ways to copy less: 400,000 leaves in segments of 1,000, of which a night replaces 8%, with the evening's version kept. In the skewed model a fifth of the leaves get four fifths of the edits.
Each cell is the leaves copied for each one replaced, in nights 81 to 160: even edits, then skewed. None but the first was built in the store.

| Dead for each live; size at rest | 1/4; 1.35 | 1/2; 1.62 | 1; 2.16 |
|---|---|---|---|
| **The emptiest segment first** | 1.23, 1.24 | 0.54, 0.64 | 0.19, 0.27 |
| Victims by gain times age, over cost | 1.23, 1.04 | 0.55, 0.52 | 0.19, 0.26 |
| New leaves placed by the age of those that they replace | 1.23, 1.18 | 0.54, 0.55 | 0.19, 0.21 |
| The pass also moves neighbours out of segments that are nearly due | 1.74, 1.52 | 0.69, 0.77 | 0.23, 0.29 |
| Holes punched where a whole page is dead | 1.16, 1.17 | 0.41, 0.54 | 0, 0.13 |

A leaf's age says nothing about when an even edit will hit it, so no placing or choosing helps there. Leaves lie by key range already. Holes would help, but a segment may be shared by hard link, and an open file must stay right.

**Only room buys much.** So a van of 1 GiB or more now leaves up to one dead byte for each live one, as long as twice that is free. In the scale model, collection fell from 2.3 to 0.45 KB an edit, and the peak rose from 1.63 to 2.46 times a clone.
A van of 1 TB has that room for two billion parcels. A disk of just 2.5 times a clone gains little. A job that lacks room collects down to a quarter, before any copy of a commit gives way.
Depots keep the quarter, since their spare room holds history. Small stores keep it too, since they wear nothing out.

## When not to run

A van looked idle if mainline had not moved for 10 s and nothing was downloading. That is also true of a van that is applying a large step.
It now asks whether any step is unapplied.

At first such a van still collected once its store had grown by half. A dense night on a small store does that about five times, each time copying leaves that the next
step replaced. Only its disk's room can start one now (d39015b). We had thought of the rule as a bound on the peak. But a real night writes a fifth of the store, so the rule
only ever fired where it did harm.

A van also walked its whole store every six hours, in case history had aged. It now drops the history first, as a depot does, and walks only if a mainline went.

A depot took the bytes that it had written for garbage. But a step frees nothing until the mainline before it is dropped. So a depot first drops old history, which is cheap,
and collects only if that dropped a mainline, or if it has written much more than its new steps explain. The guess at an edit's cost could be wrong,
so it collects anyway when the store has doubled, when the disk is filling, and once a week.

Every collection also diffed each bulk save in the undo log, only to find again that it was too large to trim. The log now records that.

## Times against 0.1

### Collection, after ten nights

A collection walks the inner nodes of every version that is kept, so its work follows what stays. A serving depot therefore skips it until old versions
have been dropped or other garbage is likely. These are ranges of three alternating runs of 0.1 and 52e6868, with 4 million keys (about 860 MB) and a cold page cache, on a busy machine.

| | 0.1 | Now |
|---|--:|--:|
| `gc` with nothing to free: processor, s | 0.7 to 0.9 | 0.5 |
| The first `gc` after a save of 2 million records | 6.4 to 6.9 | 6.0 to 6.7 |
| The next `gc` | 6.0 to 8.9 | 0.5 to 0.6 |
| One that then frees about 300 MB of old versions | 5.8 to 8.6 | 0.3 |
| `verify`: seconds on the clock | 5.7 to 8.1 | 2.2 to 2.6 |
| `backup` | 9.5 to 13.8 | 4.1 to 4.3 |

```sh
benches/scripts/time_upkeep.sh target/release/examples/model_rows /var/tmp target/release/larch 4000000
```
