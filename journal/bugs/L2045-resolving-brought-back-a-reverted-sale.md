# L2045: Resolving brought back a reverted sale

**Found by.** Random stories of survey crews, in an independent test.

**How it showed.** A parent came back with the buyer whose sale had been reverted.

**Cause.** It was restored from whichever fallen change sorted first.

**Fix.** It comes from the change that falls in that resolution.

**Test.** `a_reverted_sale_stays_away_when_a_rival_loses`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
