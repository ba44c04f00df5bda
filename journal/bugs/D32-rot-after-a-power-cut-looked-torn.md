# D32. After a power cut, rot in the last commit passed for a torn write

**Found by** work on the log, as a stated limit.

**How it showed.** The power failed within about 30 s of a save, and a bit of that save's frames was wrong. The save was dropped in silence.

**Cause.** The signs that a commit was synced are written after the sync, and are not synced themselves.

**Fix.** `acknowledged` is synced after the log, before any commit is confirmed or shown. Damage to a confirmed commit is then always reported, and `salvage` takes over.
In case that file is lost too, recovery tries each bit of the first unsound frame, and warns if it drops a commit whose header it can see.

**Tests.** `a_confirmed_commit_that_rots_after_a_power_cut_is_not_taken_for_a_torn_one` and `one_wrong_bit_in_the_last_commit_costs_nothing_although_no_sign_of_its_sync_is_left` in
`crates/store/tests/store/a_lost_head_or_end_of_the_log_is_noticed.rs`. The first replaces a script that stood for the power cut by deleting `acknowledged`, which no power cut does now.

**Cost.** Two syncs for each commit, or group of commits, in place of one. 200 runs of `larch put` took 5.7 to 6.2 s, against 5.3 to 5.4 (three runs each, development builds, a busy machine).
A program that does nothing but save waits mostly for its syncs, so it may be about half as fast. That was not measured.

**What failed.** No fix with one sync can work: a sector of that sync which reads as zeros leaves the disk exactly as if the write had been torn. A mark in the log would not do for the
second write, since it usually shares the commit's last sector. Small commits later went back to [one sync, with two copies](../one-sync-for-a-small-commit.md).
