# R2024. A rejected renumbering left both numbers

**Found by** an independent test, with a script on real processes.

**How it showed.** All 1,200 lots ended under two keys. `reject` warned only after it had merged them.

**Cause.** A record that holds its own number never equals its copy.

**Fix.** New keys stay held if they number over half of the records that return.

**Open.** New keys that merged before the deletions came cannot be held. Withdrawing them would drop values that nobody named, so `reject` only names their commits. [A script](../../checks/open_bugs/a-rejected-renumbering-whose-new-keys-had-merged-leaves-both.sh) shows it.

**Test.** `a_rejected_renumbering_doubles_no_record` in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
