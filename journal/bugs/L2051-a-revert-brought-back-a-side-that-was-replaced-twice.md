# L2051: A revert brought back a side that was replaced twice

**Found by.** A second reading of the changed checks. By field it was a known issue.

**How it showed.** A crew settled a conflict and edited the lot again. A revert of one side brought the other back.

**Cause.** As [L2050](L2050-a-revert-and-a-late-edit-brought-back-a-resolved-side.md).

**Fix.** The same.

**Test.** `reverting_one_side_brings_back_no_side_that_was_replaced`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
