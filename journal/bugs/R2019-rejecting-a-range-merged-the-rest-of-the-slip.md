# R2019. Rejecting a range merged the rest of the slip

**Found by** an independent test, with a script on real processes.

**How it showed.** The junk under new keys merged before the operator could reject its range.

**Cause.** New keys never kept a commit held.

**Fix.** A rejection records the saves of which it took only some keys, and their other keys stay held.

**Test.** `review_judges_what_a_rejection_leaves` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
