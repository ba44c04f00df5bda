# L2393: A limited crew cannot split a lot whose parent lay outside

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** It exits with 13. Larch 0.4 allowed it.

**Cause.** The child's lineage names its parent, and so is withheld.

**Fix.** Open. The crew can resolve edits that leave the outline alone.

**Test.** `checks/open_bugs/a-limited-crew-cannot-split-a-lot-whose-parent-lay-outside.py`.
