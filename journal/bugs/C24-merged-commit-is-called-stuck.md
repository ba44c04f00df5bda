# C24. After a split, `sync` called a commit stuck that the depot had just merged

**Found by** work on other fixes, by reading. A test then showed it.

**How it showed.** A van sealed its day, took one depot's newer mainline from a neighbour, and then synced with a depot on the other side of a split. That depot
merged the day. `sync` exited with 11, and said that the day was built on work that the depot lacked.

**Cause.** The van counted its commits that had not come back in its own mainline. It cannot move to a mainline that lacks commits of its own, so none had.

**Fix.** When the two end on different mainlines, the van fetches the depot's ledger, and counts what that has not merged.

**Test.** `a_sync_does_not_call_a_commit_stuck_that_the_other_side_of_a_split_has_merged`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`. It failed before the fix.

**Cost.** One comparison of ledgers, in a sync that would otherwise exit with 11. A van that [reports the split](../../docs/design/restores.md#commits-that-the-depots-have-lost)
still exits with 11, for the commit that reports it.
