# V202. A device's wait ended at a busy depot that lacked its work

**Found by** the review of devices, on the real programs.

**How it showed.** `wait --delivered` succeeded at a restored depot with a backlog, which did not have the device's commit.

**Cause.** The depot said "later" before it looked at the device's mainline, so no merged commit was offered.

**Fix.** A depot puts off only a device whose mainline it covers, and says so. After any other answer the device offers all its commits.

**Test.** `a_busy_depot_is_given_the_work_that_it_has_lost`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
