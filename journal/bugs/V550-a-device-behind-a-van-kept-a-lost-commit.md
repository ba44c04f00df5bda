# V550. A device behind a van never returned a lost commit

**Found by** the review of the core, on the real programs.

**How it showed.** A restored depot lacked a commit that only its device held. The device reached only a van, whose own work waited behind that commit.

**Cause.** A device offered its merged commits only to depots, and a van left its devices out of the search for lost commits.

**Fix.** A van tells each device which of the sought commits may be its own, by link or in its reply to a bundle. The device delivers those, and the van takes them although its mainline has merged them.

**Test.** `a_devices_lost_commit_comes_back_through_a_van` and `a_lost_commit_that_a_depot_seeks_comes_back_through_a_van_by_bundles`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`.
