# R213. Ordinary days on a local branch were held as one

**Found by** a review of merging, with a script on real processes.

**How it showed.** Days that were each within the limits were held.

**Cause.** Only the default branch committed between dates.

**Fix.** Every branch commits its earlier saves before its first save of a date.

**Test.** `local_branches_count_towards_the_dates_of_their_saves`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
