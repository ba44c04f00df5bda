# D40. A rescue lost a save that was made after a revert

**Found by** an audit of the fixes. e7d3cb9 has it too.

**How it showed.** A van committed a value, reverted that, sent both and saved the value again. Reads of the revert then failed in a bundle. Mainline and the van ended with the first value, in silence.

**Cause.** With the revert off the branch, the first commit seemed to hold the value, so the stand-in did not write it. The revert then turned up, and a withdrawal is final.

**Fix.** Where a dropped commit may withdraw a sound one's write, a value that the stand-in does not write is committed as a join. Keys that cannot be read at the time get theirs when they can.

**Test.** `a_value_that_was_saved_after_a_revert_outlives_the_rescue_of_that_revert` in `crates/larchdb/tests/damage/no_damage/saved_again.rs`. The audit's script failed before the fix.

**Cost.** If the revert turns up, such a key is a conflict between the two values.
