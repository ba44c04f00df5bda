# R2017. Rejecting a refill let the wipe beneath it merge

**Found by** an independent test, with a script on real processes.

**How it showed.** `reject --saves 1` merged save 0, which was over the limit.

**Cause.** Review took a key that was cut for wholly rejected.

**Fix.** Review judges the state that the remaining saves leave.

**Test.** `review_judges_what_a_rejection_leaves` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
