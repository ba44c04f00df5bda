# R211. A revert did not free a slip after one more edit

**Found by** a review of merging, with a script on real processes.

**How it showed.** The crew made another edit, reverted its slip, and stayed held.

**Cause.** The edit between was held by the day's totals, and the revert waited behind it.

**Fix.** A depot merges the longest start of a crew's work whose net effect passes (`review/prefix.rs`).

**Test.** `a_crew_frees_its_own_slip_and_it_counts_no_more`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
