# D45. A van hid a recovered save when mainline came by bundle or from a van

**Found by** an audit of the fix of D44, of which it is another case. The rule for saving edits again caused both. e7d3cb9 passes.

**How it showed.** Reads of a sent commit failed during one `bundle create`, so the van saved its edits again. Mainline then came by bundle, with those saves in it.
The van showed the state from before them, marked provisional, until its next round. A save to such a key conflicted with the crew's own earlier one.

**Cause.** The van withdraws one of the two copies. It guessed the result by taking that value out of mainline's state, though the other copy had written it too.

**Fix.** For such a withdrawal, the guess first gives mainline's value to the stand-in, which goes on claiming it, and only then takes the original out. A van that
lacks either change leaves mainline's state as it is. Only the van's guess changes, and no rule of merging.

**Test.** `a_bundle_leaves_the_van_showing_the_values_that_it_saved_again` in `crates/larchdb/tests/damage/no_damage/saved_again.rs`, whole and by field, with one lost commit
or two. The open bug's script failed before the fix and passes with it, by bundle and by way of a van.

**Cost.** While that withdrawal is pending, moving the branch reads the newest part of the ledger. The keys are still marked provisional.

**What was rejected.** Leaving mainline's state alone for every such withdrawal is simpler. But a key that the crew had corrected before the rescue would then show as a conflict.
