# S35. By field, a save lost a guessed field that mainline seemed to have

**Found by** the crew model, at seeds 21004408 and 21007064.

**How it showed.** A van withdrew merged writes to a record, and then edited one field. Its branch and its mainline agreed on another field, but only because of a
write that was being withdrawn. After the sync that field had an older value, with no conflict.

**Cause.** The fix of S23 restated only the fields that the branch showed otherwise than mainline.

**Fix.** It also restates a field that a withdrawn write wrote, where mainline has that write's value. Merging is as it was.

**Test.** `a_save_keeps_a_guessed_field_that_mainline_has_only_from_a_withdrawn_write`, in the model's `rare_meetings_end_right.rs`.

**Cost.** Another crew's edit of such a field, made meanwhile, is disputed. The oracle allows that for the same fields.
