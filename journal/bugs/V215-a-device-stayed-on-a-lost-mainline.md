# V215. A device stayed on a lost mainline

**Found by** the review of devices, on the real programs.

**How it showed.** With no work to save again, it got no news until the restored depot's mainline was the longer.

**Cause.** Length stood in for whether a mainline was lost.

**Fix.** Depots ask each other, and a device leaves a mainline that all of them lack.

**Test.** `a_device_leaves_the_mainline_of_a_revoked_depot`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
