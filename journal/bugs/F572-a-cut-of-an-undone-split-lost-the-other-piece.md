# F572: A cut of an undone split lost the other piece

**Found by.** The review of the fixes to splits and joins.

**How it showed.** A checked-in split was undone. The crew cut one of its pieces again, and choosing that side left a hole.

**Cause.** Undoing an uncommitted split leaves no lineage to conflict with.

**Fix.** A check-in refuses to split a piece of a change that the branch has no trace of.

**Test.** `a_piece_of_an_undone_split_is_not_cut_further`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
