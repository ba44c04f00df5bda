# S359. `undo` stuck at a join that was put back

**Found by** the crew model, at seed 614002388, after the last fix of [S24](S24-undo-leaves-the-restated-value.md).

**How it showed.** A crew repeated a guess, saved over it, and undid twice. The second `undo` was refused.

**Cause.** The first had put back the join too, and a commit cannot be withdrawn twice.

**Fix.** `undo` passes such a join.

**Test.** `undo_passes_a_repeated_guess_that_went_with_the_save_after_it`.
