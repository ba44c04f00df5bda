# L2400: Resolving a reverted revert of a split lost the lot

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** A depot cancelled a van's revert. Choosing the parent then left no lot, or left the pieces.

**Cause.** The split's writes still counted as withdrawn.

**Fix.** A cancelled withdrawal no longer counts.

**Test.** `a_split_whose_revert_was_cancelled_can_stand_or_fall`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
