# D36. A rescue brings back values that the depot has corrected

**Open.** Found by a tester of the fixes.

**Breaks** P47. **A regression of 6070860:** f7a1187 is right. e7d3cb9 has it too.

A van's bundle arrives, and the depot corrects two of its keys and deletes a third. A read fails on the van during its next `bundle create`, and no byte is harmed.
After four good syncs all three keys are conflicts on mainline, and `get` gives the replaced value as the provisional one. Nobody reverted anything, so the README's known issue does not cover it.

**Cause.** `needless_stand_ins` now withdraws the stand-in only if the original was reverted. Otherwise it withdraws the original, which the correction had replaced, and
leaves the stand-in, which the correction never saw. The choice has to be made for each key: where mainline has replaced the original, the stand-in must go.

The script fails every time, and passes with `CONTROL=1`.

**Test.** `checks/open_bugs/rescue-revives-a-corrected-value.sh` is expected to fail. The fix that caused it was kept, since what it ended was worse: a reverted value came back with no conflict.
