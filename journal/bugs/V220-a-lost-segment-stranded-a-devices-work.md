# V220. A lost segment stranded a device's work

**Found by** the review of the operator's tools, on the real programs.

**How it showed.** Repair, `sync`, `export` and `get` all failed, though the unsent saves were sound.

**Cause.** No peer has a device's ledger, and its second copy was a tree in the same segment.

**Fix.** The copy is now one record for each entry, and the store keeps records twice. A step of the upgrade converts it.

**Test.** `its_ledger_is_mended_though_a_whole_segment_is_lost`, in `crates/larchdb/tests/devices/a_device_does_what_a_van_does.rs`.
