# F38. An unedited export was added again under other keys

**Found by** a tester.

**How it showed.** `ogr2ogr` took ids such as `12-3-4` for dates, and the import added `2012-03-04` beside them. So did a wrong
`--key`. In a column that is not the key, `1-2-3` is saved as `2001-02-03`. `e7d3cb9` has it too.

**Cause.** A stamp that does not fit its row's key counts as no stamp, so the file counted as no export, and could add any key.

**Fix.** If no stamp in a table or a GeoJSON file fits its row, a row with a stamp of this fleet is refused. A date made of
`1-2-3` in another column is still saved, and has a line under the known issues.

**Tests.** In `crates/larchdb/tests/cli_stale_exports_undo_no_other_work.rs`:
`an_export_is_added_under_other_keys_only_when_asked`.

**Cost.** Copying an export to other keys on purpose needs `--keep-mine`. JSON Lines rows are exempt, since programs rename their
keys. A file in which some stamps still fit may add the other rows.
So may a file of one row: my first fix refused that too, and broke a test in which a person changes a lone row's id.
