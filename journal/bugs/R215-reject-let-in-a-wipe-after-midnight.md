# R215. `reject` let in the part of a wipe after midnight

**Found by** a review of merging, with a script on real processes.

**How it showed.** Mainline had 1,000 keys before `reject`, and 600 after it.

**Cause.** The new date's totals began at nothing, so its part only waited behind the first.

**Fix.** A rejection keeps the crew's other edits of that kind held for another decision.

**Test.** `the_part_of_a_wipe_after_midnight_waits_for_a_decision_of_its_own`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
