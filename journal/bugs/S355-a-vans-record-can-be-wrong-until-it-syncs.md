# S355. By field, a van's record can be wrong until its work merges

**Found by** the crew model, at seeds 604001452 and 602000863.

**How it shows.** A van edits a record, and then hears that the record's creation was reverted. It shows its edit on the older record, with no mark, though the edit will keep the creation on mainline.
In the second seed a van merges another crew's unsent text, and the other side lacks a field that the van had delivered.

**Cause.** A branch goes by mainline's values, and cannot tell that the record which it edited was a creation. The same goes for a creation that is put back, at seed 611000232. A save of the record that the van showed was then in no commit, at seed 172009817.
In the second seed the van credited its merged field only to a side that named its commit, and a side names only those in dispute.

**Fix.** Such a record is [marked provisional](../../docs/reference/provisional.md), and a save of it is committed as a join. A van also credits its fields to a side that names it as an author.

**Tests.** `a_van_marks_its_unsent_edit_of_a_reverted_creation_as_a_guess`, the test after it, and `by_field_beside_another_crews_unsent_text`, in `testing/model/tests`.
