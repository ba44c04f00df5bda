# C39. A second copy that could not fit filled a van's disk, again and again

**Found by** an audit. It is C33 on a link, and e7d3cb9 has it too.

**How it showed.** A lone depot imported 155 MB and reverted it while a van with 140 MiB free was away. The van's `sync` downloaded the copy until the disk was full, and exited
with 9. The crew's next save failed. `serve` filled the disk afresh about every 30 s.

**Cause.** Nothing compared a copy's size with the room, and nothing remembered one that had failed.

**Fix.** A copy on a link has the room that one in a bundle has. A delta of over half of that is refused before it is fetched, what a delta makes is bounded as it is written, and trees
are counted as they come. Large copies come one at a time. One that does not fit stays awaited and fails no sync. What it took is freed, and it is asked for again once the room has grown by a quarter.

**A guess that was dropped.** Remembering any copy that met a full disk would be simpler. But another program's passing file would then cost the copy for good, so only a copy that is stopped at its own bound is remembered.

**Test.** `a_second_copy_that_cannot_fit_waits_for_room_and_fails_no_sync`, in `crates/larchdb/tests/room/transfers_fit_the_disk.rs`.

**Cost.** Copies whose deltas are over 512 KiB no longer come side by side. A copy that would just have fitted now waits.
