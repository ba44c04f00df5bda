# F38. An unedited export was added again under other keys

**Found by** an audit.

**How it showed.** `ogr2ogr` took ids such as `12-3-4` for dates, and the import added `2012-03-04` beside them. So did a wrong
`--key`. In a column that is not the key, `1-2-3` is saved as `2001-02-03`. `e7d3cb9` has it too.

**Cause.** A stamp that does not fit its row's key counts as no stamp, so the file counted as no export, and could add any key.

**Fix.** A row that was copied to make a new record leaves its source in the file. So a row with another key's stamp is refused if no
row has that stamp under its own key. The key that it left is refused too, or `--replace --keep-newer` would delete the record and not add it.
For dates in other columns, see F36.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`: `an_export_is_added_under_other_keys_only_when_asked`. In
`crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `a_row_whose_id_has_changed_is_neither_added_nor_deleted_unasked`.

**Cost.** Changing an id on purpose needs `--keep-mine`, and `guarded_text_is_taken_literally_and_loses_just_its_guard` now gives it. A file with
a copied row is sorted twice. JSON Lines rows are exempt, since programs rename their keys.

**What failed.** The first fix refused only a file of several rows in which no stamp fitted.
