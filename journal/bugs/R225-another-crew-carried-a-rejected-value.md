# R225. Another crew's edit carried a rejected value into mainline

**Found by** a review of merging, with a script on real processes.

**How it showed.** A crew merged held work and edited it. That edit merged after the rejection.

**Cause.** Review looked only at rejections of the commit's own author.

**Fix.** It looks at the rejections of all work beneath the commit (`review/rejections.rs`).

**Test.** `another_crews_edit_of_rejected_work_is_held`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
