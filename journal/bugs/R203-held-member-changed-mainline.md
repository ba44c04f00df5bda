# R203. A held member changed mainline with no review

**Found by** a review of merging, with a script on real processes.

**How it showed.** A contractor deleted its accepted work, and that merged at once.

**Cause.** A put-back passed if its target was pending on the van, though the depot had merged it.

**Fix.** Review counts the net effect of a crew's waiting commits on this depot's mainline (`review/net.rs`).

**Test.** `a_held_member_cannot_put_back_work_that_was_accepted`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
