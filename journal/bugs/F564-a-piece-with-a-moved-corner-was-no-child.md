# F564: A piece with a moved corner was no child

**Found by.** The review of the fixes to splits and joins.

**How it showed.** A crew cut a lot, moved a corner outwards and named no parents. A rival split then stood beside it.

**Cause.** A piece had to lie wholly within its parent's box.

**Fix.** Only its centre must.

**Test.** `a_piece_whose_corner_was_moved_out_is_still_a_child`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
