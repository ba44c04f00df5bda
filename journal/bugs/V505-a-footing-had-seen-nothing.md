# V505. A footing had seen nothing, so every edit conflicted

**Found by** the review of footings, on the real programs. No release had it.

**How it showed.** After a restore, 200 of 200 edits conflicted with the first import.

**Cause.** The device's trail had no ledger that the backup knew. The device was newer than the backup, or had been upgraded and had thinned its oldest entry away.

**Fix.** A depot begins each trail with older ledgers of its own, and those and the oldest entry are never thinned. A commit that 0.3 made still has no trail, and no trail covers work that the backup had yet to merge.
The test also showed that a line of footed commits took many steps, so that `sync` ended too soon. The inbox now puts a footing ahead of its commit.

**Test.** `a_device_that_is_newer_than_the_backup_has_seen_what_came_before_that`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
