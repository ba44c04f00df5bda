# R2363. Reverting a repair by its save let a wipe in

**Found by** a second reading of the fix, with a script on real processes.

**How it showed.** `revert --saves 1` deleted the district that save 0 had wiped. No release has this bug.

**Cause.** Review had judged only the commit's net change.

**Fix.** A depot refuses if the saves that would stand pass a limit.

**Test.** `reverting_the_save_that_repaired_a_wipe_does_not_let_the_wipe_in` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
