# S86. An edit of a guessed record settled a doubted field unasked

**Found by** the crew model, before rule 4 was released.

**How it showed.** An image sent an edit of one field, which its original had taken back. The original had a revert pending, and edited another field.
Mainline kept the image's value, with no conflict.

**Cause.** A depot checks each guess against what its writes come to, and counts the fields that differ as written. The doubt made that field differ.

**Fix.** Guesses are checked without doubts.

**Test.** `an_edit_on_a_guess_does_not_settle_a_doubted_field`, in the crew model.
