# V216. A narrowed member got no reply after a restore

**Found by** the review of devices, on the real programs.

**How it showed.** The depot refused to answer its bundles, so its work never merged.

**Cause.** To save its edits again, the device asked for every range that it had held.

**Fix.** Nothing is saved again, so it asks only for the ranges that it needs now.

**Test.** `recovery_brings_back_no_range_that_was_dropped`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
