# F15. `--resolve` settled a conflict that the file never showed, and not one that it joined

**Found by** an earlier review.

**How it showed.** An unedited row dropped a side that had arrived after the export. A row that had joined a conflict could not
settle it.

**Cause.** The file did not say which sides it had shown, and a joined edit counted as imported.

**Fix.** The stamp of a key in conflict has a digest of its sides. A row settles just those, with its own. Other sides leave an
unedited row idle, and refuse an edited one.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs` and `crates/larchdb/tests/cli/files_keep_their_meaning.rs`:
`resolving_settles_only_the_sides_that_the_file_showed`, `a_changed_row_joins_its_conflict_unless_the_import_resolves`.

**Cost.** Eight more letters in such a stamp.
