# L2054: An undone split conflicted with another crew's

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** A split that was committed and undone conflicted with a proper split of that lot.

**Cause.** The undo wrote a note in the lineage.

**Fix.** It puts the lineage back like any key.

**Test.** `an_undone_split_conflicts_with_nobody`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
