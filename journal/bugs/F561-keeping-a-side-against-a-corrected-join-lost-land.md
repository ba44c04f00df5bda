# F561: Keeping a side against a corrected join lost land

**Found by.** The review of the fixes to splits and joins.

**How it showed.** A crew joined 7 and 8 as 7, and moved a corner. The office kept another crew's edit of the old 7, and the land of 8 was gone.

**Cause.** No side had the join's very outline, so the join did not seem to have lost.

**Fix.** Any chosen value whose [outline](../splits-and-joins.md#outlines) is more like the parent's puts the lineage in conflict.

**Test.** `an_outline_like_the_parents_puts_its_join_in_question`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
