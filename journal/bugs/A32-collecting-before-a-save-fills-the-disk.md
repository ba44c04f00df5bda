# A32: the collection before a save filled a half-empty disk

Found by an audit. The fix of A15 caused it.

**How it showed.** A van with no server and a disk of 100 MB could save 44 photos of 1 MB, where it had saved 70.

**Cause.** It collected once the store had grown by as much as was free, which is just when a copy of that growth fills the disk.

**Fix.** It collects at a third of what is free. **Cost.** A tight disk is collected more often.

**Test.** `that_collection_does_not_fill_a_disk_whose_data_is_all_needed`, in `crates/larchdb/tests/room/undo_gives_way_to_a_full_disk.rs`.
