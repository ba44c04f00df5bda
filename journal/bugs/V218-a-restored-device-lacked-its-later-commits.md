# V218. A restored device did not take back its later commits

**Found by** the review of devices, on the real programs.

**How it showed.** Its `log` and `revert --author` passed over them, and it could not give them to a depot that was restored afterwards.

**Cause.** A device heard only of the commits that it asked about, and no call brought one down.

**Fix.** Each slice lists every commit of the device's that mainline has gained. The device takes those that it lacks, by link or by bundle, in the same batch as the slice. That costs the server one pass over the ledger's new entries for each slice. A commit comes back only once it has merged, and a van can give only those that it holds.

**Test.** `a_restored_device_takes_back_its_later_commits`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.
