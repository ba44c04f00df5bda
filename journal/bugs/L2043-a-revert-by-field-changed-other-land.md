# L2043: A revert by field changed other land

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** Reverting an edit of lot 8 changed the lot that had since been given that number.

**Cause.** A renumbering wrote only the fields in which the two lots differed.

**Fix.** Under rule 18 it writes the whole record.

**Test.** `reverting_a_sale_leaves_the_lot_that_has_its_number_now`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
