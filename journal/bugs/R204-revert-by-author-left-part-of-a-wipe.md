# R204. A revert by author left part of a wipe

**Found by** a review of merging, with a script on real processes.

**How it showed.** `revert --author` succeeded, and keys that the crew had added before the wipe stayed deleted.

**Cause.** It skipped put-backs in silence.

**Fix.** A depot's revert also cancels a crew's merged put-backs and reverts (`merging/revert_plan.rs`).

**Test.** `an_operators_revert_cancels_a_crews_put_backs_and_reverts`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
