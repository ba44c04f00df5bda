# L2394: Reverting an old renumbering lost the lot that took its number

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** The revert was not refused, and keeping the restored lot lost the other.

**Cause.** A change of Larch 0.4 is not in the lineage of a key that it fills.

**Fix.** Its revert is refused unless each of its keys is as it left it.

**Test.** `a_renumbering_is_not_reverted_once_another_lot_has_its_number`, in `crates/larchdb/tests/land/old_splits_lose_no_land.rs`.
