# L2393: A limited crew cannot split a lot whose parent lay outside

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** It exits with 13. Larch 0.4 allowed it.

**Cause.** The child's lineage names its parent, and so is withheld.

**Fix.** A device now resolves a lot whose relatives it does not hold, unless that would take back a change of theirs. A limited crew can too, if the parent lay within its ranges.

The crew is now shown a child's lineage without the parent's name, and can split that lot. This was first rejected, since a write replaces only the very value that it was shown. That was wrong: a write that is made straight on mainline replaces all that mainline had.
The price is that the child's lineage no longer leads to its parent. The parent's still leads to the child, and the change's id stays, so a revert of it is still refused or disputed.

**Test.** `a_device_resolves_a_lot_whose_relatives_it_does_not_hold` and `a_limited_crew_splits_a_lot_whose_parent_it_may_not_know`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`.
