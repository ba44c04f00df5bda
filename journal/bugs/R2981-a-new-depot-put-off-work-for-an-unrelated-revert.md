# R2981. A new depot put off a crew's work because of an unrelated revert

**Found by** an independent test of the fix of [R2802](R2802-a-refill-in-two-bundles-passed-review.md). No release has it.

**How it showed.** A crew had added many keys that day, and the fleet had once reverted a deletion. A depot that still lacked its history did not merge the crew's next edit.

**Cause.** To look for refills, review read every merged commit of the crew's day, and waited for those that had not come.

**Fix.** It reads only those that are here. Until the others come, it may miss the part of a refill that is in them.

**Test.** `review_does_not_wait_for_a_crews_old_commits_because_of_an_unrelated_revert` in `crates/sync/src/tests/ageing/a_depot_works_before_its_history_comes.rs`.
