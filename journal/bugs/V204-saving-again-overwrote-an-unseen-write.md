# V204. Saving again overwrote a write that the device had not seen

**Found by** the review of known faults, on the real programs.

**How it showed.** A van changed a value and changed it back. A device that saw neither write replaced them with no conflict.

**Cause.** The copy of the device's commit was made on the new mainline, and compared only values.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md). Its footing has only commits that it had surely seen.

**Test.** `a_footing_replaces_what_was_seen_and_no_value_that_recurred`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
