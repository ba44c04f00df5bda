# R2004. Rejecting a commit of 0.3 erased saves unasked

**Found by** an independent test, with a script on real processes.

**How it showed.** A survey beneath the wipe ended on no replica. `reject` warned only afterwards.

**Cause.** Such a commit does not list its saves, and `reject` went ahead.

**Fix.** A plain `reject` refuses, and advises the crew's `undo`. `--deletions` insists.

**Test.** `a_save_that_only_the_van_kept_beneath_a_wipe_outlasts_the_rejection` in `crates/larchdb/tests/format_2_still_opens/commit_49bbd794.rs`.
