# V2923. A served device with a full disk never sent a correction of unmerged work

**Found by** an independent test.

**How it showed.** Two commits wrote the same 1,000 keys. With its disk full, a served device sent the first and failed on the second for ever.

**Cause.** Patching a commit makes a tree of the values that it replaced, if the slice lacks them. That tree went to the disk, outside the fallback for a full one.

**Fix.** Such trees now stay in memory while they are small, and the fallback covers them and may borrow the disk's reserve.

**Test.** `its_server_sends_a_correction_of_unmerged_work_from_a_full_disk`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
