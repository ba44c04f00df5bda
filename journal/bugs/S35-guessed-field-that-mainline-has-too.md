# S35. By field, a save lost a guessed field that mainline seemed to have

**Found by** the crew model, at seeds 21004408, 21007064, 26003607 and 27002956.

**How it showed.** A van withdrew merged writes to a record, and then edited one field. Its branch and its mainline agreed on another field, but only because of a
write that was being withdrawn. After the sync that field had an older value, and the saved record was no side.

**Cause.** The fix of S23 restated only the fields that the branch showed otherwise than mainline. A van cannot know the others.

**Fix.** Part of rule 2. Every edit of a guessed record is marked `restate`. A depot works out what the writes that the edit had seen really leave, and has it
write the fields that its branch showed otherwise (`history/settle/guessing.rs`).

**Tests.** `a_save_keeps_a_guessed_field_that_mainline_has_only_from_a_withdrawn_write` and the two after it, in the model's `rare_meetings_end_right.rs`.

**Cost.** A wrong guess makes a conflict. A depot settles the key once more for each guess that was edited. The oracle cannot work the truth out, so it lets such
an edit write any field that a withdrawn write wrote.

**Wrong guesses.** Having the van restate the fields that the withdrawn write wrote mended two seeds. The third had a field that the van had never seen, and in the
fourth an earlier revert took effect only once this one did.
At first the depot checked the guess without the writes that a later deletion had buried, and so disputed every field.
