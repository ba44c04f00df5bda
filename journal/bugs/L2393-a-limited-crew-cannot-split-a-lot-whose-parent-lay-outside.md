# L2393: A limited crew cannot split a lot whose parent lay outside

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** It exits with 13. Larch 0.4 allowed it.

**Cause.** The child's lineage names its parent, and so is withheld.

**Fix.** A device now resolves a lot whose relatives it does not hold, unless that would take back a change of theirs. A limited crew can too, if the parent lay within its ranges.

The split stays refused. The crew could be shown the lineage without the parent's name, but a write replaces only the very value that it was shown, so its split would conflict with the stored lineage.
Leaving the name out of every child's lineage would leave vans unable to find a child's change. Deleting that lineage on a depot frees the crew.

**Test.** `a_device_resolves_a_lot_whose_relatives_it_does_not_hold`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`. The rest is `checks/open_bugs/a-limited-crew-cannot-split-a-lot-whose-parent-lay-outside.py`.
