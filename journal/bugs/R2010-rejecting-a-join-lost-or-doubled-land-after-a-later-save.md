# R2010. Rejecting a join lost or doubled land after a later save

**Found by** an independent test, with a script on real processes.

**How it showed.** A lot whose number was used again was lost. An edited joined lot stood beside its parents.

**Cause.** Each key was decided alone, and one with a later save was spared.

**Fix.** `reject` refuses unless the later save is named too.

**Test.** `a_renumbering_with_lineage_goes_whole_and_only_with_a_later_edit_of_its_lot` in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
