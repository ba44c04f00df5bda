# F571: A kept edit of a losing join was no leftover

**Found by.** The review of the fixes to splits and joins.

**How it showed.** The office kept the edited child of an overruled join, which had a parent's key. `verify` named nothing.

**Cause.** That key was due to be there, and `verify` looked no further.

**Fix.** It also names a key whose [outline](../splits-and-joins.md#outlines) is more like an overruled child's than the one that is due.

**Test.** `an_edited_child_of_a_reverted_change_is_a_conflict`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
