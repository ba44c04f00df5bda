# L2396: Resolving old splits that share a child loses land

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** Two splits of Larch 0.4 gave a child one key. Keeping one side lost the other's land.

**Cause.** Nothing leads from such a child to its change.

**Fix.** Open, as in 0.4. The reference says to save one side under another key first.

**Test.** `checks/open_bugs/resolving-old-splits-that-share-a-child-loses-land.py`.
