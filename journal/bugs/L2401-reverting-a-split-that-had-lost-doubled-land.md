# L2401: Reverting a split that had lost doubled land

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** A piece's split had fallen with its parent's. Reverting it brought the piece back, over the winner's.

**Cause.** The revert of a fallen change skipped the checks, and withdrew the piece's deletion.

**Fix.** It is refused until the resolution is reverted.

**Test.** `a_split_that_has_lost_is_not_reverted`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
