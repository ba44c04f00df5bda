# D45. A van hides a recovered save when mainline comes by bundle or from a van

**Open.** Found by a tester of the fix of D44, of which it is another case. The new rule for saving edits again caused both. e7d3cb9 passes.

**How it shows.** Reads of a sent commit fail during one `bundle create`, so the van saves its edits again. Mainline then comes by bundle, with those saves in it.
The van shows the state from before them, marked provisional, until its next round. A save to such a key conflicts with the crew's own earlier one. Nothing is lost.

**Cause,** by reading. The van withdraws one of the two copies, and guesses that this leaves the old value. D44's fix adds an exchange, which only a `sync` with a depot has.

**Why the rule stays.** Without it a rescue undoes reverts and corrections for good.

**The fix left to try.** Guess the stand-in's value, which the van holds.

**Test.** `checks/open_bugs/bundle-hides-a-recovered-save.sh` is expected to fail.
