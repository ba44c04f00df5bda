# F2419: An unedited row with fewer columns refused the file

**Found by** a review of the fix for [F2320](F2320-an-import-dropped-a-correction-of-work-that-it-lacked.md).

**How it showed.** A clerk dropped a column in which the exporting van had unsent work. The depot refused the file for that row.

**Cause.** The row equalled the stored record, but its stamp was of another. That passed for a correction of the unsent work.

**Fix.** The import writes just the file's columns again, by field. That conflicts only if the unsent work changed one of them.

**Test.** `a_row_with_fewer_columns_disputes_only_unseen_work_on_those`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.
