# D6. One bit in the log or the catalog lost sound unsent work

**Found by** an earlier review.

**How it showed.** A flip in the first frame left no way in. One in a superseded commit frame cost 196 later saves. One in the
catalog stopped `gc`, or hid the branch.

**Cause.** Each had one copy, and salvage cut the log at the first bad frame.

**Fix.** The first frame has a copy in `run/first-frame`, and the catalog is written twice. One wrong byte in a frame or a node is
found by trying each against the checksum, which also serves stores that have no second copies yet. After worse damage, salvage
keeps every readable node at its ordinal, and the commits up to the first that is lost. The branches of later commits are handed
to the replica, which saves their edits again.

**Tests.** `crates/store/tests/store/a_lost_head_or_end_of_the_log_is_noticed.rs` and `the_catalog_has_a_twin.rs`, and the sweeps
in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** A fold writes twice as much, and the catalog takes twice the room. The first fold after an upgrade copies all of it. A
rotation makes one more write, unsynced. Saves that come back after a lost commit are joins, and so conflicts.

**What failed.** Applying the later commits as they stand could make a state that never was, such as a branch whose tip is not
stored. The twin at first protected little: compaction removed the dead nodes between the two copies of a leaf, and one run of 20
bad bytes took both. It now keeps equal nodes a sector apart.

## Both copies in one file

**How it showed.** A van lost one sealed segment, which held both copies of its catalog. Its later, unsent save could not be got out.

**Fix.** The second copy goes to bulk segments that hold nothing else, and the first stays in logs. A seed links only segments with nodes of its data, so no secret
is shared. A second copy that lies in a log is written afresh at the next fold.

**Test.** `no_lost_segment_takes_both_copies_of_the_catalog` removes each sealed segment of a van in turn. The open bug's script failed before the fix and passes with it.

**Cost.** Each fold, which comes once in 512 changed records, makes one more small file and syncs it and its folder. The time was not measured.

**What was rejected.** Sealing the log between the two copies would need no new kind of segment, but would rotate the log up to sixteen times as often.
