# S48. A row that was edited back to its export was lost on a guess

**Found by** the crew model, at seed 49000014.

**How it showed.** A crew imported an edited row and reverted the commits, so that its van guessed the exported value, wrongly. It put that value back in the file and imported
it again. After a sync the key had neither that value nor a conflict.

**Cause.** A row of a guessed value was recorded only if it differed from the export. One that differs from the file's last import is an edit too.

**Fix.** The receipt alone decides whether a row is a new edit.

**Test.** `a_row_that_is_edited_back_to_its_export_is_a_save_of_the_guess_that_it_repeats`, in the model's `rare_meetings_end_right.rs`. The seed's history fails without the fix.

**Cost.** None.
