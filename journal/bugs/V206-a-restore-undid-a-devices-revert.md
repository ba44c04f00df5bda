# V206. A restore undid a device's revert, and its held commit merged

**Found by** the review of devices, on the real programs.

**How it showed.** The reverted value was the key's only one, with no `accept`.

**Cause.** The revert's copy was no higher than its target. Merging ignored it, while review took it to free the target.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md), and so its height.

**Test.** `work_that_a_restored_depot_holds_still_shows_and_is_not_called_merged`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
