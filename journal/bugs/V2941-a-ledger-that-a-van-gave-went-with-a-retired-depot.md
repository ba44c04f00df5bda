# V2941. A ledger that a van gave went with a retired depot

**Found by** an independent test.

**How it showed.** Two depots merged apart, and a van gave a device one of the first depot's mainlines. That depot was retired by the manual. The device's correction then conflicted with the value that it had replaced.

**Cause.** A depot handed over only the ledgers of the slices that it kept for its own devices. That missed a slice from a van, one under a local branch, and any that a full disk had dropped.

**Fix.** By link, a depot now hands over the ledger of [every mainline that it has had](../devices-ledgers.md#every-ledger-by-link).

**What is left.** A bundle still names only the kept slices' ledgers.

**Test.** `a_depot_that_retires_hands_over_a_ledger_that_a_van_gave` and `a_depot_that_retires_hands_over_the_ledger_under_a_devices_local_branch`, in `crates/sync/src/tests/any_depot_takes_a_devices_work.rs`. `a_depot_that_retires_by_bundle_hands_over_a_ledger_that_a_van_gave` is expected to fail.
