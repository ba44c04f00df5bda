# V2347. Only its last depot could mend a device

**Found by** an independent test.

**How it showed.** A device lost one sector of merged data. At a depot that had never had its slice, repair and every `sync` exited with 8, and its sound work stayed on it.

**Cause.** Repair asks for nodes by their hashes. A slice's edges are in no whole tree, and a leaf whose keys have changed since is in no later one. Commits were also patched against the damaged slice.

**Fix.** The device names its slice, and the server makes it again for the length of the link. A depot works the old values out from its history, as it does for a date. If the slice cannot be read, commits go whole.

Taking the ranges afresh was the first idea. But the crew's branch and commits rest on the old slice, and would all have had to be rebuilt without reading it.

**What is left.** If the depots have lost that mainline too, a node whose keys differ from theirs stays damaged. The device delivers its work, and must then be cloned again.

**Test.** `a_depot_that_never_served_it_mends_its_slice` and `its_sound_work_goes_though_no_peer_can_mend_its_slice`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
