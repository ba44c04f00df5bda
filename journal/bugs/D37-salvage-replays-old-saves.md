# D37. After a salvage, a sync played the old saves again over the crew's corrections

**Found by** an audit of the fixes. The last fix of D23 brought the first cause in.

**How it showed.** A sector of a van's log was lost, with a mainline in it. `salvage` brought back two later saves, and the crew corrected or reverted them.
By the second sync both keys were conflicts with the old values.

**Cause.** The later head waited for its mainline, and was then taken back a second time, whole. And if the saves were in a commit, salvage both joined
their values and sent that commit, which the correction had not seen.

**Fix.** A head is taken back once. What only its mainline can show is set aside like any other unreadable edits, with the keys that are done.
A commit whose values were joined is withdrawn, when it turns up, wherever the crew has done away with the value. See [the rule](../saving-edits-again.md).

Two more came out with it. The hidden edits waited for that very mainline, which a van is not sent once the depot has a newer one, so `sync` succeeded without
them. Its nodes are now fetched. And salvage joined other crews' values from the lost mainline even where it knew the crew's own keys, so a later change to one became a conflict.

**Tests.** `what_the_crew_corrects_after_a_salvage_stays_corrected` and `the_first_sync_after_a_salvage_delivers_all_that_the_lost_mainline_had_hidden` in
`crates/larchdb/tests/damage/no_damage/saved_again.rs`. The audit's script failed before the fix and passes with it.

**Cost.** If the lost sector also hides which keys the crew saved, every value that differs from the older mainline is still joined.

**What failed.** The hidden edits were first saved again as a cherry-pick. The branch still rested on the older mainline, which showed those very values,
so nothing was saved. An existing test caught that, and they are now committed as joins.
