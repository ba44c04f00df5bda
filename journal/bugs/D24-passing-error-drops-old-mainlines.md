# D24. A passing read error made repair drop old mainlines for good

**Found by** a tester, in this round.

**How it showed.** A sole depot served while reads of one segment failed. Afterwards all was sound, but the mainline from before a
wipe was gone. The fix of D7 brought this in.

**Cause.** Repair removed every spare record that reached a node which it could not read.

**Fix.** An old mainline is set aside for 45 days, and readers still find it by its root. The keys on which a commit is to be
withdrawn are set aside too, and come back once they can be read.

**Tests.** `an_old_mainline_outlives_a_repair_that_could_not_read_it` in `crates/larchdb/tests/no_damage_destroys_sound_work.rs`.
The keys to withdraw have no test of their own.

**Cost.** Such a mainline takes room for up to 45 days. It is no longer a base for steps, and backups leave it out.

**What is left.** Moves of the undo log, remembered exports and imports, and the order of commits are still dropped. They may be out
of date by the time they can be read. Keeping them in place would let one lasting bad sector stop merging or collection for good, as in D7.
