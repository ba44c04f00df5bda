# R205. A stolen van's reverts outlasted the runbook

**Found by** following the runbook as an operator.

**How it showed.** Work that a thief had reverted stayed out after `revert --author`.

**Cause.** Every withdrawal was final.

**Fix.** A depot's revert also cancels a crew's merged put-backs and reverts (`merging/revert_plan.rs`).

**Test.** `an_operators_revert_cancels_a_crews_put_backs_and_reverts`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
