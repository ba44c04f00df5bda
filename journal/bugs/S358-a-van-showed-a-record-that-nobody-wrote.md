# S358. A van showed a record that nobody wrote

**Found by** the crew model, at seed 612000691.

**How it showed.** Two crews made one record. One edited its own, and then put both writes back. Its van showed a provisional conflict with a side that mixed the two records.

**Cause.** It took the edit out of mainline's conflict field by field, as if the other side had replaced those fields.

**Fix.** Sides that parted from an absence share no fields, so the edit is taken out of its own side alone.

**Test.** `a_rival_creation_that_is_put_back_leaves_no_part_of_itself`, in `testing/model/tests/a_branch_shows_a_kept_side.rs`.
