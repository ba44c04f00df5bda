# F12. Importing a file again undid a later correction

**Found by** an earlier review.

**How it showed.** An imported edit was corrected by a one-row file. Importing the first file again put the edit back.

**Cause.** The correction's import became the likeliest origin of the first file.

**Fix.** A receipt shows that the edit has been imported, so it is passed over with a note. If the cell is back at its exported
value, or only history shows the earlier import, the file is refused.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs` and
`crates/larchdb/tests/cli/exports_of_other_replicas_undo_no_work.rs`: `an_edit_that_has_been_corrected_is_not_repeated`,
`an_edit_that_was_imported_elsewhere_and_corrected_is_not_repeated`.

**Cost.** Each edited row is looked up in the commits since its export. For a replica whose history does not show the edit, see F44.

**Why the first script cannot be set up.** It overwrites the export with a table that has no stamps, and needs that to change lot `j` with no
option. A clerk who typed that table from old notes, while another crew created `j`, gives the same bytes to a replica with the same
records, and there the change undoes the crew's work. Only the file's name, or an export that it may not have come from, tells the two apart.
Making every such row a conflict would satisfy the script, but a new edition with a forgotten `--overwrite` would then send thousands of
conflicts to the fleet. So it is refused, with the key. The tests edit the export in place, and
`nor_is_it_when_the_clerk_has_typed_in_what_other_rows_have_gained` plays the script's own steps so.
