# L2053: A cherry-pick of a reverted split conflicted

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** Each parent's lineage conflicted with the revert's own note.

**Cause.** The pick compared whole lineages.

**Fix.** It compares the changes that stand, and is refused if a lot has moved on.

**Test.** `a_reverted_split_is_picked_with_no_conflict_unless_its_lot_has_moved_on`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
