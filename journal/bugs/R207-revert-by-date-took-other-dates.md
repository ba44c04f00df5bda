# R207. A revert by date withdrew saves of other dates

**Found by** a review of merging, with a script on real processes.

**How it showed.** `revert --since` took back earlier days' saves too.

**Cause.** Light days folded into one commit, which was dated by its last save.

**Fix.** Every branch commits its earlier saves before its first save of a date. `revert` refuses a commit that spans one of its times.

**Test.** `a_revert_by_date_takes_only_that_dates_saves`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
