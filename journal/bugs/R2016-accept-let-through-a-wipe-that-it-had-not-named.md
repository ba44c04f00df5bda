# R2016. `accept` let through a wipe that it had not named

**Found by** an independent test, with a script on real processes.

**How it showed.** It said "Accepted 1 commit", and merged a second.

**Cause.** It approved every commit that a rejection of the first rested on.

**Fix.** It approves only what it names. The first commit waits until the second is decided.

**Test.** `accepting_a_commit_lets_in_no_later_one_that_its_rejection_spans` in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
