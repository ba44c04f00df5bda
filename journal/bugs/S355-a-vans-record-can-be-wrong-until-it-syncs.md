# S355. By field, a van's record can be wrong until its work merges (open)

**Found by** the crew model, at seeds 604001452 and 602000863.

**How it shows.** A van edits a record, and then hears that the record's creation was reverted. It shows its edit on the older record, with no mark, though the edit will keep the creation on mainline.
In the second seed a van merges another crew's unsent text, and the other side lacks a field that the van had delivered.

**Cause.** A branch goes by mainline's values, and cannot tell that the record which it edited was a creation. The second seed is not traced.

**Not tried.** Marking every pending edit of a record that has changed since a revert.

**Tests.** `a_van_shows_a_reverted_creation_that_its_unsent_edit_keeps` and `by_field_beside_another_crews_unsent_text`, in `crates/model/tests`, are expected to fail.
