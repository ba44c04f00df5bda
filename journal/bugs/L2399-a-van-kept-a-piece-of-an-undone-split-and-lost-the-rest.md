# L2399: A van kept a piece of an undone split and lost the rest

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** A depot refused that side, and a van kept it.

**Cause.** An undone or rejected change leaves no lineage, so the van saw an ordinary conflict.

**Fix.** Merging names the withdrawal on every side, and a van then refuses.

**Test.** `a_van_leaves_work_on_a_vanished_split_to_a_depot`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
