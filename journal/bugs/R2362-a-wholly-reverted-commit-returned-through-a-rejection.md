# R2362. A wholly reverted commit returned through a rejection

**Found by** a second reading of the fix, with a script on real processes.

**How it showed.** Rows that the commit had added and then wiped reached mainline.

**Cause.** A revert did not mark keys whose saves cancelled out.

**Fix.** It marks them.

**Test.** `a_rejection_keeps_no_new_key_that_its_crew_has_taken_back` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
