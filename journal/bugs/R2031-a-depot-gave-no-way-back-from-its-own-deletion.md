# R2031. A depot gave no way back from its own deletion

**Found by** an independent test, with a script on real processes.

**How it showed.** The office added a lot and deleted it before either commit had merged. `revert` of the deletion was refused, and said to cherry-pick that commit, which brought nothing back.

**Cause.** The deletion is a put-back, and a depot's withdrawals are final. The refusal did not name the commit that had been put back.

**Fix.** Both refusals give the `cherry-pick` that restores the work. Letting a depot cancel its own put-backs would end that promise, for a case that needs an unserved depot.

**Test.** `a_depot_that_cannot_revert_its_own_put_back_names_the_pick_that_restores_the_record` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
