# L2048: Verify called a good lot a leftover

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** After a revert of a change that had used a number again, `verify` named lots that were right.

**Cause.** It followed numbers through lineages, whichever lots had them.

**Fix.** It names a record only if that is the land of another use of its key.

**Test.** `a_good_lot_is_no_leftover_after_a_revert`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
