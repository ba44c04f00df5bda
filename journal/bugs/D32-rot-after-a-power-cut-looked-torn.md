# D32. After a power cut, rot in the last commit passed for a torn write

**Found by** the author of the log, as a stated limit.

**How it showed.** The power failed within about 30 s of a save, and a bit of that save's frames was wrong. The save was dropped in silence.

**Cause.** The signs that a commit was synced are written after the sync, and are not synced themselves.

**Fix.** In part. Recovery tries each bit of the first unsound frame, and goes on if one fits the checksum. That is safe for a torn write
too, since a commit that was not confirmed may take effect whole. If it drops a commit whose header it can see, it warns.

**Tests.** `one_wrong_bit_in_the_last_commit_costs_nothing_although_no_sign_of_its_sync_is_left` in
`crates/store/tests/store/a_lost_head_or_end_of_the_log_is_noticed.rs`. `checks/open_bugs/rot-after-a-power-cut-looks-torn.py` is expected to fail.

**Cost.** The first opening after a torn write searches one frame of at most 64 KiB.

**What is left.** If a whole sector of the last sync reads as zeros after such a cut, the disk is exactly as if that write had been torn.
No reader can tell the two apart. A writer could, with a second sync before it confirms each save, and that was not built.
