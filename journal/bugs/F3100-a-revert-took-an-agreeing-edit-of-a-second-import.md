# F3100. A revert took an edit that had agreed with the slip, at a file's second import

**Found by** the crew model, in 41 of 1,500 histories with files, once it required the commit of an agreeing edit at every import.

**How it showed.** A crew imported its export, edited it further, and imported it again. Other work had made the new edit too, so nothing was saved, and a revert of that work lost the edit.

**Cause.** The fix of [F2060](F2060-a-revert-took-a-files-edit-that-had-agreed-with-the-slip.md) took every edit of a row for a repeat, once any cell of it had been imported.

**First fix.** An edit was a repeat only if its cell had been imported with that value at some time. So a crew that went from `pond` to `shop` and back to `pond` still lost its last edit.
The commit's old value was also the export's, since a receipt has only digests. We expected a needless conflict from that, found none with whole values, and had the model follow Larch.

**Fix.** An edit is a repeat only if it equals the cell's last import that was not declined. A receipt keeps that digest in place of the list.
An old copy of the file can now pass for an edit. It then only keeps a value that the branch shows already.

The commit's old value is what was last imported, which the digest finds in the key's history. The model goes by what the crew last saved again, and it showed two needless conflicts at once:

| After a second import that agreed | What went wrong |
|---|---|
| Of a table, when the other work was reverted | The cell conflicted with the crew's own first import |
| Of JSON Lines, in a fleet that merges by field | The commit wrote the first import's fields again, which conflicted with a later edit of them |

A replica that no longer has that history uses the export's value, and can still get those conflicts.

**Test.** `so_does_one_in_a_file_that_has_been_imported_before` in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`, and the crew model.

## What stays

Two files have the very bytes of a copy, and [a script](../../checks/open_bugs/a-revert-takes-an-edit-that-looks-like-a-copy.sh) shows both.

| The file | Why committing its edit would be worse |
|---|---|
| Has a cell back as it was exported | Every colleague's unedited row would become a write, and conflict with others' edits |
| Was imported on another replica, which tells only of its keys | Importing one file twice would keep all its edits from being reverted |

The model excuses the first by the file's rows alone.
