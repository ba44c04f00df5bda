# R2020. Rejecting an unrelated save let a held join merge

**Found by** random stories, and then a script on real processes.

**How it showed.** The operator rejected a typo, and the join of many lots merged.

**Cause.** After any rejection, review counted a join's deletions as new keys.

**Fix.** They count against the limits like any others.

**Test.** `review_judges_what_a_rejection_leaves` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
