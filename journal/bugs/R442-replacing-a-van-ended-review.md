# R442. Replacing a van took its wipe out of review

**Found by** following the runbook as an operator.

**How it showed.** After `revoke`, `reject` refused the wipe and `accept` merged it.

**Cause.** One `accept` both lifted the bar and approved the work.

**Fix.** It lifts only the bar. The wipe is then held again, which changes promise 303.

**Test.** `lifting_a_bar_leaves_a_wipe_held`, in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
