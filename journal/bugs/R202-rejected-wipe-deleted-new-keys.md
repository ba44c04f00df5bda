# R202. A rejected wipe still deleted the crew's new keys

**Found by** a review of merging, with a script on real processes.

**How it showed.** Keys that the crew had added before its wipe were gone after `reject`.

**Cause.** Deleting them was a put-back, which review took for harmless.

**Fix.** `reject` goes by each write's old and new states, whatever its mark.

**Test.** `a_wipe_of_the_days_edits_and_new_keys`, in `crates/larchdb/tests/review/a_slip_hides_no_earlier_save.rs`.
