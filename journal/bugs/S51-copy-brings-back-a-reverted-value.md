# S51. A raw copy brought back a value that its crew had reverted

**Found by** an audit of the fix of S47, which caused it.

**How it showed.** A van wrote a value on a local branch and reverted it there, and another van wrote the same. The first merged its branch and was restored from a raw copy.
After the other write was reverted too, the value was still a side.

**Cause.** The copy judged each dropped commit alone.

**Fix.** It joins only for a write that no later dropped commit has withdrawn or replaced.

**Test.** `but_not_one_that_its_own_crew_had_reverted_or_replaced`, in `copies_drop_nothing_on_a_guess.rs`. The script that showed the bug failed before the fix and passes with it.

**Cost.** None.

**Not taken.** Skipping any key that a later dropped commit touches would lose a write whose successor was reverted.

[Rule 4](../disk-images.md) has since replaced this fix.
