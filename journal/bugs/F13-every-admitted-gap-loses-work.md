# F13. Every gap that the manual admitted lost work

**Found by** an earlier review.

**How it showed.** Two replicas that both used `work.csv` undid 525 of 525 edits. Short, old, renamed and forgotten exports did
likewise.

**Cause.** Another replica had only names and counts of like cells to go by.

**Fix.** Any replica finds the stamped record in its history, or refuses the row. It deletes only if it can find the very
version that was exported.

**Tests.** In `crates/larchdb/tests/cli/exports_of_other_replicas_undo_no_work.rs` and
`crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`only_the_files_own_edit_is_saved_whatever_the_importer_has_exported`,
`an_edit_of_what_has_changed_since_is_a_conflict_there_too`,
`a_van_that_has_let_its_history_go_refuses_just_the_rows_that_it_cannot_judge`,
`an_export_whose_old_values_were_let_go_is_refused`.

**Cost.** That of the stamps, which [the design](../stamps-in-exported-rows.md) lists.

**What failed.** A row that hashes to its own stamp is unedited, and could be passed over without its base. That would exit with
0 and save nothing when a van's export holds work that never synced, so it is refused.
