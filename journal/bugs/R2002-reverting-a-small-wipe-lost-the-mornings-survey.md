# R2002. Reverting a small wipe lost the morning's survey

**Found by** an independent test, with a script on real processes.

**How it showed.** `revert COMMIT --prefix` returned 900 lots to the day before, with no word of the 30 that the same commit had surveyed.

**Cause.** A revert could name only whole commits.

**Fix.** `revert --saves` cuts a commit as `reject` does. A range in which a key was saved twice is refused until the saves are named.

**Test.** `reverting_a_wipe_by_its_save_keeps_the_mornings_survey` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
