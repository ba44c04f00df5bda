# R202. A rejected wipe still deleted the crew's new keys

**Found by** a review of merging, with a script on real processes.

**How it showed.** Keys that the crew had added before its wipe were gone after `reject`.

**Cause.** Deleting them was a put-back, which review took for harmless.

**Fix.** `reject` goes by each write's old and new states, whatever its mark.

**Test.** `a_rejected_wipe_leaves_the_days_earlier_edits_and_new_keys`, in `crates/larchdb/tests/a_decision_takes_back_just_what_was_meant.rs`.
