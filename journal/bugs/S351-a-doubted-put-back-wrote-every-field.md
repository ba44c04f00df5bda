# S351. A doubted put-back wrote every field

**Found by** the crew model.

**How it showed.** A copy of a van's disk doubted a merged put-back of one field. The record then had a side with old values in the other fields, and choosing it dropped the copy's edits to those.

**Cause.** A doubted put-back became a write of the whole record, and so disputed fields that it had never touched. A later edit of the provisional key then seemed to have guessed those wrongly, and wrote them too.

**Fix.** Under rule 13 it writes only the fields that it changed, as any other save does.

**Tests.** `a_doubted_correction_of_a_merge_has_the_fields_that_nobody_disputes` and the one before it, in `testing/model/tests/rare_meetings_end_right.rs`.
