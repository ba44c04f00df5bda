# V648. A device behind a van kept a lost commit that nobody sought

**Found by** the review of the clients, on the real programs.

**How it showed.** A restored depot lacked a device's commit, on which nothing was built. The device reached only a van, and the commit never came back.

**Cause.** A device gave a van only the merged commits that a depot sought.

**Fix.** A van that lacks the device's mainline is given all of the device's commits that it lacks. Asking a depot first would not do, since the van may meet one only later.

**Cost.** Such a sync offers the ids of all the device's commits, as does each sync of a limited member with a van. The van may carry commits that the depots have. By bundle, it reads its whole ledger to list the device's.

**Test.** `a_van_that_is_behind_carries_a_lost_commit_that_nobody_seeks`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`.
