# F7. "Save as" dropped a take-back, and a remade branch dropped edits

**Found by** an earlier review.

**How it showed.** Two edits were typed back and saved under a new name, and nothing changed. A branch that was deleted and made
again took none of a file's edits.

**Cause.** An earlier import counted only under its own file name, and was remembered by the name of its branch.

**Fix.** Receipts belong to the export, so the take-back is refused with its keys. A new branch starts with its source's
receipts, and none of a namesake's.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`one_file_can_be_edited_and_imported_again_and_again`, `a_remade_branch_takes_the_files_edits`,
`a_new_branch_knows_what_its_source_had_imported`.

**Cost.** A take-back needs `--keep-mine`.
