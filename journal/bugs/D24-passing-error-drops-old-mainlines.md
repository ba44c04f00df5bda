# D24. A passing read error made repair drop old mainlines for good

**Found by** an audit.

**How it showed.** A sole depot served while reads of one segment failed. Afterwards all was sound, but the mainline from before a
wipe was gone. The fix of D7 brought this in.

**Cause.** Repair removed every spare record that reached a node which it could not read.

**Fix.** An old mainline is set aside for 45 days, and readers still find it by its root. The keys on which a commit is to be
withdrawn are set aside too, and come back once they can be read.

**Tests.** `an_old_mainline_outlives_a_repair_that_could_not_read_it` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.
The keys to withdraw have no test of their own.

**Cost.** Such a mainline takes room for up to 45 days. It is no longer a base for steps, and backups leave it out.

**The rest.** Moves of the undo log, remembered exports and imports, and the order of commits were still dropped. Now the schema says
of each table whether it holds anything of its own, and no such record is dropped for a failed read.

- Most stay in their tables, so that undo, sending and imports keep them up to date. A second record tells the store to collect and
  back up around them. Only the work that needs one fails. It goes after 45 days, or once a checksum shows that it is wrong.
- The order of commits is written at every merge, so a new one starts, and the two are joined when the old can be read. An upgrade
  that could not read the dates of old mainlines tries again.
- A commit that had been set aside used to return to the inbox, even if it was a deleted branch's. It now returns to where it was.

`a_sector_that_fails_for_a_while_costs_nothing` and `failing_reads_cost_nothing` in `crates/larchdb/tests/every_fault_in_turn` show it.
While a sector stays unreadable, an undo or an import that needs it exits with 9, and backups leave that record out.

Moving each record aside was the first plan. Each table would then need its own rule for what has gone stale meanwhile: a merge that
was sent, an import that was undone, a branch that was deleted.
