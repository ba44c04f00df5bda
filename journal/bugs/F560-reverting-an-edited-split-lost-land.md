# F560: Reverting an edited split lost land

**Found by.** The review of the fixes to splits and joins.

**How it showed.** A piece kept its parent's key, and got a new owner. After a revert of the split it kept its small outline, and the other piece was gone. Nothing was in conflict.

**Cause.** A revert leaves later edits, and land was judged only by keys.

**Fix.** A child whose [outline](../splits-and-joins.md#outlines) outlives the revert is put in conflict with the right land. If the revert had not heard of the edit, `verify` names it.

**Test.** `an_edited_child_of_a_reverted_change_is_a_conflict`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.

**What stays.** An edit that the revert had not heard of makes no conflict, since a withdrawal conflicts with nothing. `an_edit_that_a_revert_had_not_heard_of_is_a_conflict_too` is expected to fail.

**Tried.** Taking the pieces back with ordinary writes, in the revert's second commit, does make that conflict. But such a write then holds the parent's value, so a later revert of an
earlier edit of it changed nothing, and nothing named that. `an_edit_under_a_reverted_split_can_be_reverted_too` guards it. A fix needs a rule of merging, which was not tried.
