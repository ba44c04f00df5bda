# L2220: An equal split hid the deletion of a piece

**Found by** random stories of survey crews, seed 985 of `checks.land`.

**How it showed.** Two crews made the very same split, and one deleted a piece before it committed. The piece stood, with no conflict.

**Cause.** That commit had no write of the piece, and the two lineages agreed.

**Fix.** Deleting a child of an uncommitted change first commits that change.

**Test.** `an_equal_split_does_not_hide_the_deletion_of_a_piece`, in `crates/larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.

**Cost.** One lookup for each deletion, while a branch has uncommitted saves.
