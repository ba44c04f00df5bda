# V201. A restored depot never got a device's merged branch

**Found by** the review of devices, on the real programs.

**How it showed.** After a restore, work from a local branch was gone from the depot and the device, and every `sync` succeeded.

**Cause.** The device offered its 16 highest commits, and stopped if the depot had most. Height is not the order of merging.

**Fix.** A depot that lacks the device's mainline is offered every commit, by link and by bundle.

**Test.** `a_restored_depot_gets_a_low_commit_that_merged_late`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
