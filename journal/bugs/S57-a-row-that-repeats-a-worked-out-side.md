# S57. By field, a save was dropped because it repeated a side that only the van had worked out

**Found by** the crew model, at seed 71000175, in a search of 3,000 fresh histories.

**How it showed.** A van has deleted a record that another crew edited, and shows the conflict before any depot has merged it. The crew imports a row equal to the side that it sees.
That was dropped as no change. The depot then made that side otherwise, so the row's value was in no side.

**Cause.** Only a depot knows who wrote each field, so such a side is a guess. Only guesses at withdrawals were treated as guesses.

**Fix.** By field, a record among the sides of a conflict that mainline does not have yet counts as a guess, so a save of it is recorded.

**Tests.** `a_row_that_repeats_a_side_which_only_the_van_has_worked_out_arrives`, in `crates/larchdb/tests/merging/a_guess_is_never_taken_for_a_fact.rs`, and a known history of the model.

**Cost.** One small commit for such a save.

**The fix caused a bug.** An audit found that `--overwrite` of an untouched export then claimed the other crew's side, which outlived its revert. A row that is unedited and repeats the
provisional value now restates nothing: see `an_untouched_export_of_such_a_side_claims_nothing_even_if_it_overwrites`.
