# V338. A sync failed as its van became full

**Found by** `larch-sim --devices`, at seeds 70423 and 81000091.

**How it showed.** A `sync` beside the server of a van that was cloned with `--first` failed, saying that it had just become a full van. Nothing was lost.

**Cause.** The sync had greeted its peer as a device, and cannot go on as a van on that link.

**Fix.** It calls again as a van.

**Test.** `a_sync_goes_on_though_its_server_makes_it_a_full_van`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.
