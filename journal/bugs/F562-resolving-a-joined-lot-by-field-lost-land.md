# F562: Resolving a joined lot by field lost land

**Found by.** The review of the fixes to splits and joins.

**How it showed.** The old outline was chosen with `--field geometry` or `put --resolve`, and the other parent's land was gone.

**Cause.** Only the choice of a whole side was followed up.

**Fix.** Any chosen value whose [outline](../splits-and-joins.md#outlines) is more like the parent's puts the lineage in conflict.

**Test.** `an_outline_like_the_parents_puts_its_join_in_question`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
