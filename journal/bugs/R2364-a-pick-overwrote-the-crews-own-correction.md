# R2364. A pick overwrote the crew's own correction

**Found by** a second reading of the fix, with a script on real processes.

**How it showed.** A typo that the crew had put back returned when the reverted commit was picked.

**Cause.** The pick took the put-back for part of the withdrawal.

**Fix.** Beside a revert, a put-back counts as a later write. Alone, it is the withdrawal that the pick is asked to repair.

**Test.** `a_pick_overwrites_no_correction_that_was_a_put_back` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
