# S24. Undo left the part of a save that repeated a guess

**Found by** an audit, in the fix for S3. No release had it.

**How it showed.** One save changed a key, and gave a provisional key the value that it showed. After `undo`, the second value still
reached mainline, as a side of a conflict.

**Cause.** That value is committed at once as a join, and the move held only the rest of the save.

**Fix.** A record beside the move names that commit, and `undo` withdraws it too.

**Test.** In `a_guess_is_never_taken_for_a_fact.rs`: `undo_takes_back_the_guessed_value_with_the_rest_of_its_save`. The model still does
not undo a save of several keys.

**Cost.** Such an undo makes a commit.

A save that only repeated a guess was still no move, so `undo` took the save before it. It is now a move with an empty change.
