# L2220: An equal split hid the deletion of a piece

**Found by** random stories of survey crews, seed 985 of `checks.land`.

**How it showed.** Two crews made the very same split, and one deleted a piece before it committed. The piece stood, with no conflict.

**Cause.** That commit had no write of the piece, and the two lineages agreed.

**Fix.** A commit marks each child that it both makes and deletes, which adds that absence as a side. The first fix made two commits instead, and caused [R3240](R3240-deleting-a-new-piece-cut-the-days-commit-in-two.md).

**Test.** `an_equal_split_does_not_hide_the_deletion_of_a_piece`, in `crates/larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
