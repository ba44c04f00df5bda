# S44. By field, an undo lost the deletion among the sides that it reopened

**Found by** the crew model, in two searches. The second was seed 44005979.

**How it showed.** A crew resolved a conflict between a record and a deletion, and undid that. Another crew had edited the resolved record, so both sides were due again.
The first crew then replaced a plain text on the key with a record. The deletion was gone, though no branch had shown it since.

**Cause.** A put-back that removes an object counts at the object's own field if anybody built on a field inside it. One that also had a record among its sides was
taken to keep the object, so its deletion counted only at the inner field. There a text and a deletion look alike, and the write over the text replaced both.

**Fix.** Each side of a put-back is judged by itself. That is part of rule 2, which is in no release.

**Test.** `an_undo_that_reopens_a_conflict_keeps_its_deletion_past_an_edit_of_a_text`, in the model's `rare_meetings_end_right.rs`. Both histories fail without the fix.

**What the first fix left.** A put-back that was made while merging by field was off did not name the rule, and lost the deletion once that was switched on. Any commit whose put-back reopens a
conflict with an object among its sides now names it. `an_undo_keeps_its_deletion_though_merging_by_field_was_off_at_the_time` was an expected failure, and passes.

**Cost.** A depot that lacks rule 2 holds such a commit back, also in a fleet that does not merge by field.
