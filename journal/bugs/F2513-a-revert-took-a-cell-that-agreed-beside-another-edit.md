# F2513. A revert took a file's cell that agreed, if its row had another edit

**Found by** the crew model, once it required the commit of an edit that agrees. Until then it had only read that commit.

**How it showed.** By field, a crew changed `owner` and `use` in one exported row. The office had meanwhile made the same change to `owner`, and later reverted its own. The crew's `owner` went too.

**Cause.** A row with a new edit is compared with the key's past, to find earlier imports of the file. The office's write looked like one, so the agreeing cell was taken for a repeat, and was not committed.

**Fix.** Only a receipt or a notice of an import makes a row a repeat, as was already so for a row with no other edit.

**Test.** `a_cell_that_agreed_outlasts_the_revert_of_that_work_though_its_row_had_another_edit`, in the crew model.
