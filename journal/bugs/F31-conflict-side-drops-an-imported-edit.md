# F31. A file's side of a conflict had an old value that the file did not have

**Found by** an audit.

**How it showed.** A cell was edited and imported, the record was deleted, and the file was imported again with another edit. The
file's side of the conflict lacked the first edit. `e7d3cb9` was right.

**Cause.** `Edits::sift` puts a repeated cell back to its exported value. With no stored record to lay the rest over, `merge` took
that row whole.

**Fix.** `sift` changes the base instead, and leaves the row as the file has it.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`a_files_side_of_a_conflict_has_the_edits_that_were_imported_before`.

**Cost.** None known.
