# R2011. Rejecting a move lost a record whose old key was used again

**Found by** an independent test, with a script on real processes.

**How it showed.** The copy was dropped, and the old key kept its new use.

**Cause.** `reject` dropped copies on the assumption that each value returns under its old key.

**Fix.** A plain `reject` drops no copy. The commit stays held.

**Test.** `the_copies_of_a_renumbering_in_several_saves_stay_held_until_they_are_named` in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
