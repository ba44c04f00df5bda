# R2365. Undone new keys returned through a rejection

**Found by** a second reading of the fix, with a script on real processes.

**How it showed.** The crew undid a wipe and the import beneath it, and the import's rows stayed in mainline.

**Cause.** The second undo withdrew only the first, and not the save that the rejection kept.

**Fix.** A put-back of such an undo replaces the kept save.

**Test.** `a_rejection_keeps_no_new_key_that_its_crew_has_taken_back` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
