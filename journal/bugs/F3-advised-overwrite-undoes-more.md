# F3. The advised `--overwrite` undid more than the refusal named

**Found by** an earlier review.

**How it showed.** A refusal named one lot and advised `--overwrite`, which also undid 30 other lots.

**Cause.** There was no option between keeping all later work and undoing all of it.

**Fix.** That file is no longer refused, as its stamp says which export it is. Refusals of stamped files advise `--keep-newer`
and the new `--keep-mine`, which decide only what is named. `--overwrite` is advised only for a file with no stamps, where the
refusal counts every key that it would change and names the fields that an edition would drop.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`one_file_can_be_edited_and_imported_again_and_again`, `files_with_the_same_cells_are_told_apart_by_their_stamps`.

**Cost.** One more option on each face.

**What failed.** Narrowing `--overwrite` itself was considered. It is the documented way to put a dump's values back, so it
keeps its meaning.
