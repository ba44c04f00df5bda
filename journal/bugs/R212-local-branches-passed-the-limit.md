# R212. Deletions on local branches passed the day's limit

**Found by** a review of merging, with a script on real processes.

**How it showed.** Deletions spread over several local branches all merged.

**Cause.** A commit's totals counted only the commits that it had seen.

**Fix.** All of a crew's commits of one date count together.

**Test.** `local_branches_count_towards_the_dates_of_their_saves`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
