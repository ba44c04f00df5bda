# L2047: An undo left a lot under two numbers

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** Undoing a renumbering brought back a deleted lot that had once had the number.

**Cause.** The undo restored what the lineage said was due.

**Fix.** It now puts back just what the save had found.

**Test.** `an_undo_brings_back_no_lot_that_once_had_the_number`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
