# L2052: Resolve said that a split was not in conflict

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** A second `resolve 12 --author van-2` fitted no side of the lineage, and said that 12 was not in conflict.

**Cause.** The message looked at the record, though the command had looked at the lineage.

**Fix.** Both go by one filter, over HTTP too.

**Test.** `a_second_resolve_that_fits_no_side_lists_the_sides_of_the_lineage`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
