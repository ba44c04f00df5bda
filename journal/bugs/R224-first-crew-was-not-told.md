# R224. The crew of an empty fleet was not told of a rejection

**Found by** a review of merging, with a script on real processes.

**How it showed.** Its edits went with no note.

**Cause.** A van whose mainline was empty took itself for a new clone, to which nothing is news.

**Fix.** A van with work of its own is no clone.

**Test.** `the_first_crew_of_an_empty_fleet_hears_of_a_rejection`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
