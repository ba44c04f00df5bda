# R2007. Rejecting a run lost a good edit that the slip had put back

**Found by** an independent test, with a script on real processes.

**How it showed.** The slip's value reached mainline in place of a survey that `--saves` had spared.

**Cause.** `reject` took any put-back in a run for the crew's own repair.

**Fix.** A run names all its writes, with no exemption.

**Test.** `a_run_goes_whole_with_its_put_backs_and_the_commits_that_pass_no_limit` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
