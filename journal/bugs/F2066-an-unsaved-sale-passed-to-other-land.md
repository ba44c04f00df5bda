# F2066: An unsaved sale passed to other land

**Found by** an independent test.

**How it showed.** A refresh put another lot in a row while an editor had an unsaved edit of it.

**Cause.** Only the cells that the refresh had changed were in doubt.

**Fix.** If it changes the row's lineage or outline, every cell is.

**Test.** `an_unsaved_sale_does_not_pass_to_the_lot_that_a_refresh_puts_in_its_row`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.
