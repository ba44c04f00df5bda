# V209. A device hid unmerged work and called it merged

**Found by** the review of devices, on the real programs.

**How it showed.** After a restore, `get` gave the older value and `status` said "all in mainline", while the depot held the commit.

**Cause.** The device moved to the restored depot's mainline, and kept its old ledger's entries.

**Fix.** A device leaves a lost mainline only once the depot has merged all its commits. Until then `sync`, `wait` and `status` say what it waits for.

**Test.** `work_that_a_restored_depot_holds_still_shows_and_is_not_called_merged`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
