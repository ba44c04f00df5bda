# V654. A restored device's edit conflicted with its own

**Found by** random syncs, bundles and restores of the real programs.

**How it showed.** After restores of the depot, the device and the depot again, a typo that the device had corrected was back as a side.

**Cause.** A server gives a commit back with how its ledger differs from the one before. If it lacked either, it said nothing, and the device took the commit to have seen nothing.

**Fix.** The server always says what the commit had seen. It uses the footing's ledger if the commit's is lost, and starts from an empty one if the device's is. A van leaves footed commits to a depot.

**Test.** `a_restored_device_knows_what_its_footed_commits_had_seen`, in `crates/larchdb/tests/devices/a_device_is_safe_by_every_route.rs`. The model of devices now restores devices too, from seed 10,000,000 on.
