# D44. After a rescue, a successful sync left the van showing the value from before its own save

**Found by** an audit of the fixes. The fix of D36 brought it in.

**How it showed.** Reads of a sent commit failed in one bundle. The next `sync` exited with 0, and the van showed the earlier value as provisional. A save then conflicted with the crew's own.

**Cause.** The sync's last mainline brought the original, and the van withdrew it. A van can only guess what a withdrawal leaves, and no round followed in which a depot could tell it.

**Fix.** A sync that has withdrawn such a commit goes round once more.

**Test.** `one_sync_leaves_the_van_showing_the_values_that_it_saved_again` in `crates/larchdb/tests/damage/no_damage/saved_again.rs`. The audit's script failed before the fix. The test was not run without it.

**Cost.** One more link in that sync. A van that has only bundles shows the provisional value until its next round.
