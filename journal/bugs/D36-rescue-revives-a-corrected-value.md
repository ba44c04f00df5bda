# D36. A rescue brought back values that the depot had corrected

**Found by** an audit of the fixes. The second fix of D30 brought it back, and e7d3cb9 has it too.

**How it showed.** A van's bundle arrived, and the depot corrected two of its keys and deleted a third. A read failed on the van during its next
`bundle create`. After four good syncs all three keys were conflicts.

**Cause.** The van withdrew the original, which the correction had replaced, and left the stand-in, which the correction never saw.

**Fix.** The van chooses for each key, by [one rule](../saving-edits-again.md). It keeps the original's change, or fetches it, to tell which keys the stand-in only repeats.

**Test.** `corrections_hold_although_the_van_has_saved_that_commit_again` in `crates/larchdb/tests/damage/no_damage/saved_again.rs`, with errors that pass and
with ruined nodes. It then reverts the correction, and expects the crew's values. The audit's script failed before the fix and passes with it.

**Cost.** The conflict shows until the van has seen the original in mainline and has sent again. If the van can still not read the original by then, as
with a bad sector and only bundles, it cannot tell a repeat from a correction of its own. The conflict then stays.

**What failed.** The first plan had the depot withdraw the stand-in where mainline had lost the value. The van would have withdrawn the original too.
