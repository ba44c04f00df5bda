# V203. A device that changed depots three times lost its correction

**Found by** the review of devices, on the real programs.

**How it showed.** During a split, a value that the crew had corrected came back with no conflict.

**Cause.** Each change of depot saved the edits again under new ids, and a new copy of the mistake replaced the correction.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md), and waits on the device until a depot can take it.

**Test.** `changing_depots_during_a_split_repeats_no_commit`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
