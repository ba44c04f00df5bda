# L2397: Reverting a forgotten old split doubles land

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** After its lineage was deleted, a split of Larch 0.4 was reverted though a child had been split since.

**Cause.** Not traced. Refusing when a key has moved on did not stop it.

**Fix.** Open, as in 0.4.

**Test.** `checks/open_bugs/reverting-a-forgotten-old-split-doubles-land.py`.
