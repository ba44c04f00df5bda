# L2038: A reverted renumbering lost its lot to a new record

**Found by.** An independent test of taking work back.

**How it showed.** A new record had the old number. The revert deleted the lot under its new number, and the record stayed.

**Cause.** A later write always stayed, with no conflict.

**Fix.** A revert now only withdraws writes, and merging sets later work against the result ([one lot at a time](../one-lot-at-a-time.md)).

**Test.** `a_new_lot_under_the_freed_number_conflicts_with_the_parent_that_comes_back`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
