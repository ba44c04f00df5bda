# R221. `revert --since` missed the work of a van with a slow clock

**Found by** following the manual as a user.

**How it showed.** The revert left that work, and said nothing of it.

**Cause.** It went only by the author's clock.

**Fix.** It names the commits that arrived within the times and are dated outside them. It reverts those that had seen a commit which this replica made within the times. Any other looks just like older work that came late, so no fix is possible for it.

**Test.** `a_revert_by_time_names_the_commits_that_it_cannot_place`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
