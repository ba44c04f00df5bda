# L2037: A revert deleted another lot that had used the number

**Found by.** An independent test of taking work back.

**How it showed.** Lot 7 was renumbered, and so was a new lot 7. Reverting the first deleted the second.

**Cause.** Both changes seemed to be of one lot, so the second fell with the first.

**Fix.** A revert is refused if a later change has used one of its keys, and deletes nothing by inference.

**Test.** `a_revert_is_refused_if_a_later_change_has_used_the_freed_number`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
