# D9. Lost edits could not be imported again

**Found by** an earlier review.

**How it showed.** After damage cost a van an imported edit, the same file exited with 0 and saved nothing.

**Cause.** The import was still remembered, so the lost edit read as one that somebody had put back.

**Fix.** An imported edit whose cell is back at its exported value is never passed over. It is refused, and `--keep-mine` saves
just that cell. So no path that loses an edit has to tell the importer.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`an_edit_that_was_put_back_by_a_revert_or_lost_can_be_imported_again`.

**Cost.** A file whose edit was corrected back needs `--keep-newer` each time that it is imported.

**What failed.** Forgetting the receipts in a rescue was the first idea. It would repeat every other edit of that file which had
been corrected.
