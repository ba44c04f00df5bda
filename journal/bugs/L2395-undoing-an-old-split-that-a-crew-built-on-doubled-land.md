# L2395: Undoing an old split that a crew built on doubled land

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** The parent stood over the pieces of its child.

**Cause.** That child had no lineage to put back.

**Fix.** `undo` refuses, and names the commit to revert.

**Test.** None in the project yet, since it needs a change that Larch 0.4 made. It was checked with that program.
