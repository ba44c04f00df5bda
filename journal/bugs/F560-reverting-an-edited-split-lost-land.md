# F560: Reverting an edited split lost land

**Found by.** The review of the fixes to splits and joins.

**How it showed.** A piece kept its parent's key, and got a new owner. After a revert of the split it kept its small outline, and the other piece was gone. Nothing was in conflict.

**Cause.** A revert leaves later edits, and land was judged only by keys.

**Fix.** An edited child is put in conflict with the right land. If the revert had not heard of the edit, [rule 16](../land-that-moves.md) makes that conflict.

**Test.** `an_edited_child_of_a_reverted_change_is_a_conflict` and `an_edit_that_a_revert_had_not_heard_of_is_a_conflict_too`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
