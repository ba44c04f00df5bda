# F643: An edit landed on another lot after a renumbering

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** A crew renumbered 7 to 70, and 6 to 7. Another crew's new owner of 7 then had the land that had been 6.

**Cause.** The row in 7's place counted as an edit of 7, and was merged by field.

**Fix.** A row that has taken another feature's key clashes with any change to that feature. Under [rule 16](../land-that-moves.md) a depot does the same, for any write that changes an outline or a lineage.

**Test.** `a_sale_conflicts_with_another_lot_taking_its_key`, in `larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.

**What stays.** Nothing shows that a `put` gives the key of a record with no outline to another.
