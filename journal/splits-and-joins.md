# Splits and joins

This is the design of Larch 0.4. [One lot at a time](one-lot-at-a-time.md) has replaced its guesses from values.

**The problem.** Two crews split one parcel differently, each in one save. Their deletions agreed, so four children stood on the same land with no conflict.

| Option | Result |
|---|---|
| Make equal deletions conflict | A new rule of merging, and a conflict for every record that two crews delete |
| Look for overlapping outlines when merging | Depots would have to parse geometry and agree on it to the last bit |
| **An ordinary key of lineage for each parent** | Chosen. Merging is unchanged, and only resolving knows of it |

The key is the parent's with a suffix that starts with the byte 1, so that a range which has the parent has it too. A zero byte would sort closer still, but no command line can hold one.
The value is inside a JSON list, since merging by field would mix the members of two objects.

## What a record holds

Digests of the children are enough to take a change back. They fail when two offices resolve in opposite ways: each deletes the other's children, and the next
resolution has nothing to restore. So a record holds the old and new values. That stores a split parcel about three times, which is the cost of needing no history, as a van has none.

One change for each key is not enough either. A crew that cuts two lots off a parcel that keeps its key would hide the first cut. So the record is a list.

## Resolving

A random test gives each parcel some plots. Up to four crews split and join, offices resolve in any order, sometimes two at once, and each plot must end in exactly one parcel.

The first design undid each loser step by step. It failed in three ways, and each patch showed the next:

- Sparing a loser's child that had been joined again left a parcel with both doubled land and land of its own. So later splits and joins are taken back too, and only an edit spares a child.
- A kept key with three sides lost none of them, since each loser alone left two.
- After two offices had resolved at once, the keys were a mix of two half-undone states. Undoing and redoing from there lost land within about a hundred histories.

The second design undoes nothing. It gathers the changes that are linked by their keys, decides which of them stand, and works out from that set what each key should hold.
A value that none of the changes explains is an edit, and stays. For this a lineage keeps its overruled changes whole. It passed 4,000 histories of two days each.

A commit cannot remove just some sides of a conflict, so a change that has lost can stay as a side at another parent. The ruling joins a side there that says so.
Otherwise a second office could choose the lost change, and the two resolutions would merge with no conflict and no children.

Reverting the winner after a resolution left no parcel at all: the loser's deletion of the parent stood, and its children were gone. That revert is now refused until the resolution is reverted.

A replica that has not heard cannot refuse. Refusing every revert of a split would have stopped `revert --author`, and a new rule of merging would have had depots read lineage.
So whatever takes a change back writes the lineage of all its keys, children too, and the ordinary rules make the conflict. With reverts on branches that are a day behind in two histories of five, the test passed 1,200.

Crews that give one new key to parts of unrelated parcels make an ordinary conflict on that key. Lineage does not help there, and the test names children after a parent.

## One history stands

Those tests gave each crew's pieces their own keys. Real crews cut the same piece under the same key by different ways, and use a key again. A test that names parcels
after their land, with undos and reverts, ended wrong in 91 of 9,000 histories.

Each split or join keeps the land, so any history that one crew could have made keeps it too. That is the rule:

- The changes that stand are replayed from the first parcels. One that finds no parent falls. So does one that fits a rival's pieces, but uses a key out of turn.
- A key holds what those changes put there and did not take away. Two lands under one key are a conflict.
- Once a family has no dispute left, each of its keys is checked, after a revert too. It has that land, or somebody's edit, or is put in conflict.

Later searches found rarer faults, each of which is now a fixed case in that test. The last 30,000 histories all ended right.

A key of lineage for every child would make descent exact. But it would double those keys, and what 0.3 wrote would still need all this.

**Cost.** Resolving or reverting a split reads the keys of all open conflicts, and the lineages under those of splits. A family that was rearranged by hand can get a needless conflict at its next ruling.


An edit has no record of the change that it followed, and one key can stand for different land. Naming leftovers in `verify` missed every case with a kept key.
Taking a split back whenever an edit of its parent is kept would delete pieces that the office had not looked at.
So a ruling opens a conflict wherever an edit and the right land cannot both stay. Two features with one geometry are taken for the same land.

## Outlines

Equal geometry was too strict a test, since one moved corner hid whether a kept key held the piece or the whole. So a value counts as the land that it is most like.
Extent, centre and size [were too coarse](bugs/F649-reverting-the-split-of-a-plot-lost-its-land.md). The measure is the area that only one of two outlines covers, or for lines how far each one's corners lie from the other.
Resolving, reverting and `verify` share that test. It only ever opens a conflict or names a key, and no merge uses it, so depots need not agree on its arithmetic.

## Rule 12

Two faults cannot be mended where the write is made. Larch 0.2 resolves a lineage and deletes no pieces. And a van that brings a parent back cannot know that another crew had deleted it too.

| Option | Result |
|---|---|
| A depot mends mainline with a commit of its own | Vans can get the wrong mainline first, and a crash between the two loses the repair |
| A deletion conflicts with a join at once | Neither side is an answer: keeping the parent doubles its land, and deleting it leaves the land in the join. [Rule 16](land-that-moves.md#deletions) later did this, with a second question about the join |
| **Merging weighs those two writes against the key's earlier ones** | Chosen. Depots still read no lineage, and only ask which commits wrote one |

A commit names the rule if it writes a lineage. So a 0.3 depot holds back an upgraded replica's split, and a 0.3 van cannot merge it before a depot has.
Each of the two writes costs a search for its key's writers.
