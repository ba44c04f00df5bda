# V552. After a split, a limited device's wait through a van never ended

**Found by** the review of the core, on the real programs.

**How it showed.** The device's work was in mainline and the depots agreed, but `wait --delivered` ran out.

**Cause.** The device named its mainline only by id, and the van's depot had never had that one. A van may give a limited member no newer one.

**Fix.** If the depot does not know the mainline, the device asks again and lists all its own commits. It holds no others.

**Cost.** That second question has an id for every commit that the device has sent.

**Test.** `a_limited_devices_wait_ends_through_a_van_whose_depot_never_had_its_mainline`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`.
