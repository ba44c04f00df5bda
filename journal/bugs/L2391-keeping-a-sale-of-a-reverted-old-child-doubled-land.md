# L2391: Keeping a sale of a reverted old child doubled land

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** The parent and the child both stood, with no conflict.

**Cause.** The change was offered in the child's lineage, which cannot list it.

**Fix.** The parent's lineage offers it.

**Test.** None in the project yet, since it needs a change that Larch 0.4 made. It was checked with that program.
