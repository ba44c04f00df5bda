# R2018. Rejecting a run merged commits that it had named

**Found by** an independent test, with a script on real processes.

**How it showed.** A commit in the middle of `FIRST..LAST` merged whole.

**Cause.** Only commits that passed a limit themselves were divided.

**Fix.** A run names every commit in it, or is refused.

**Test.** `a_run_goes_whole_with_its_put_backs_and_the_commits_that_pass_no_limit` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
