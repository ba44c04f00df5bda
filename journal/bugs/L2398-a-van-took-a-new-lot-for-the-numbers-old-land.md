# L2398: A van took a new lot for the number's old land

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** Keeping a sale of a new lot against its deletion put an old split in question, and land was lost.

**Cause.** The van took the deletion for that split.

**Fix.** It refuses if no change knows the conflict's base.

**Test.** `a_van_takes_no_deletion_for_a_split`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
