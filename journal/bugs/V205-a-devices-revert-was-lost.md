# V205. A device's revert was lost after a restore

**Found by** the review of known faults, on the real programs.

**How it showed.** A record that the device had deleted and brought back was deleted everywhere.

**Cause.** The slip waited at the restored depot, so the revert was saved again with no target.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md), so the revert names its target for good.

**Test.** `work_that_a_restored_depot_holds_still_shows_and_is_not_called_merged`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
