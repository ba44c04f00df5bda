# L2392: Keeping a child's deletion on a van took the split back

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** A needless conflict opened in the lineage.

**Cause.** The van took the deletion for the key's absence before the split.

**Fix.** It goes by the conflict's base.

**Test.** `a_van_takes_no_deletion_for_a_split`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
