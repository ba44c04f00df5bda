# R2024. A rejected renumbering left both numbers

**Found by** an independent test, with a script on real processes.

**How it showed.** All 1,200 lots ended under two keys. `reject` warned only after it had merged them.

**Cause.** A record that holds its own number never equals its copy.

**Fix.** New keys stay held if they number over half of the records that return.

**Test.** `a_rejected_renumbering_doubles_no_record` in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
