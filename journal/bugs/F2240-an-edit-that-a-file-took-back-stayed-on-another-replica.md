# F2240: An edit that a file took back stayed on another replica

**Found by** the review of known issues.

**How it showed.** An imported edit was taken back in the file, which was then imported elsewhere. The row looked unedited, and only a note named the key.

**Cause.** Word of an import does not say which cells it changed, and was used only for edited rows.

**Fix.** Any cell of those keys that has changed since the export is in doubt, as on the replica that has the receipts. `--keep-newer` keeps two clerks' edits.

**Test.** `an_imported_edit_that_the_file_takes_back_is_in_doubt_on_another_replica`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.

**Cost.** A second copy of one export needs an option on every replica.
