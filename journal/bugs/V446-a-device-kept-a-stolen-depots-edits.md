# V446. A device kept a stolen depot's edits

**Found by** the review of the operator's tools, on the real programs.

**How it showed.** After the depot was revoked, every `sync` succeeded, and the device kept the false values.

**Cause.** That of [V215](V215-a-device-stayed-on-a-lost-mainline.md).

**Fix.** A mainline that only a revoked depot has is lost, so the device leaves it.

**Test.** `a_device_leaves_the_mainline_of_a_revoked_depot`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
