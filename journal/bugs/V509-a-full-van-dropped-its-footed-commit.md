# V509. A van dropped its footed commit as it became full

**Found by** the review of footings, on the real programs. No release had it.

**How it showed.** After a second restore, the commit was nowhere.

**Cause.** It dropped any commit whose ledger no depot had, which before rule 8 could never merge.

**Fix.** It keeps the commit with no ledger, and gives it to the restored depot. A device is never given footings, so the van also takes a second copy of this one. Without that the depot waited until an operator wrote it off.

**Test.** `a_van_that_becomes_full_keeps_its_footed_commit`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
