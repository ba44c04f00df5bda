# R223. A later policy lost to a run of earlier changes

**Found by** a review of merging, with a script on real processes.

**How it showed.** Two depots that met took the earlier policy.

**Cause.** Editions were numbered in seconds, so 60 quick changes put a depot a minute ahead.

**Fix.** They are numbered in about millionths of a second.

**Test.** `a_later_policy_beats_a_run_of_earlier_changes`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
