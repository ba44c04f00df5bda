# F3100. A revert took an edit that had agreed with the slip, at a file's second import

**Found by** the crew model, in 41 of 1,500 histories with files, once it required the commit of an agreeing edit at every import.

**How it showed.** A crew imported its export, edited it further, and imported it again. Other work had made the new edit too, so nothing was saved, and a revert of that work lost the edit.

**Cause.** The fix of [F2060](F2060-a-revert-took-a-files-edit-that-had-agreed-with-the-slip.md) took every edit of a row for a repeat, once any cell of it had been imported.

**Fix.** An edit is a repeat only if that cell has been imported with that value. A receipt now lists a cell's values once it has had several. Its format is the same.

**Open.** A value that the file has had before may be an old copy's, so it is not committed, and a revert takes it. [A script](../../checks/open_bugs/a-revert-takes-a-value-that-a-file-had-before.sh) shows that, and the crew model excuses it.
A receipt has only digests, so the commit's old value is the export's, and the model follows that. We expected a conflict with the crew's own earlier edit after the revert. The same story with a new last value gave none, for whole values.

**Test.** `so_does_one_in_a_file_that_has_been_imported_before` in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`, and the crew model.
