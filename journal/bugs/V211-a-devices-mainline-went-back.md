# V211. A device's mainline went back during a split

**Found by** the check of clients' records, on the real programs.

**How it showed.** Merged work vanished from a device that changed depots.

**Cause.** A device left its mainline for any that was longer, or on which it could save again.

**Fix.** It leaves only a mainline that every depot lacks.

**Test.** `changing_depots_during_a_split_repeats_no_commit`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
