# V2132. A device got no news after its commit was written off

**Found by** an independent test.

**How it showed.** A restored depot barred a limited member's old commit, and the operator wrote it off. Every later `sync` exited with 11, and brought nothing.

**Cause.** A device may leave a lost mainline only once the depot has merged every commit that the device has kept. That one could never merge.

**Fix.** A kept commit counts as settled if it is written off and, although the device has just offered it, is not in the depot's inbox. The slice lists it as written off.

**Test.** `it_gets_news_though_a_restored_depot_has_written_off_a_commit_that_it_bars`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
