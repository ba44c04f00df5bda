# V506. A 0.3 device synced in vain with a restored depot

**Found by** the review of footings, on the real programs. No release had it.

**How it showed.** Every `sync` succeeded, and the upgraded depot never got the device's merged edit back.

**Cause.** The depot answered that it was behind, which 0.3 takes for a passing state.

**Fix.** If the mainline is lost, the sync or the reply fails, and says to upgrade the device.

**Test.** `an_old_device_is_told_to_upgrade_only_if_its_mainline_is_lost`, in `crates/larchdb/src/exchange/slices/asking.rs`.
