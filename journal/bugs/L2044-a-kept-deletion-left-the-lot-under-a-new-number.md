# L2044: A kept deletion left the lot under a new number

**Found by.** Random stories of survey crews, in an independent test.

**How it showed.** Three crews deleted, renumbered and sold a lot. The office kept the deletion, and the lot lived on.

**Cause.** The deletion and the renumbering were one side.

**Fix.** A side can be of several uses, and keeping it puts the renumbering in question.

**Test.** `keeping_a_deletion_beside_a_sale_puts_the_renumbering_in_question`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
