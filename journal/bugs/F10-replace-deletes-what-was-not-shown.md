# F10. `--replace` deleted what the export left out or never showed

**Found by** an earlier review.

**How it showed.** With `--overwrite`, or on another replica, it deleted entries that GeoJSON cannot hold. After one
`--overwrite`, it deleted 20 newer lots.

**Cause.** `--overwrite` moved the remembered export on to the present version, and forgot what had been left out.

**Fix.** What an export showed never changes. No option deletes an entry that has no form in the file's format.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`overwriting_once_does_not_let_the_file_delete_what_it_never_showed`.

**Cost.** A CSV or GeoJSON edition no longer clears plain values from its range. A note names them.
