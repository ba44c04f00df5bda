# L2049: Resolving dropped a lot that wanted the same number

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** Two lots were both renumbered 900. Keeping one lost the other, and `verify` said nothing.

**Cause.** Children had no lineage, so the changes did not conflict.

**Fix.** They now do, and the losing lot comes back.

**Test.** `two_lots_that_want_one_number_both_survive`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
