# F38. An unedited export was added again under other keys

**Found by** a tester.

**How it showed.** `ogr2ogr` took ids such as `12-3-4` for dates, and the import added `2012-03-04` beside them. So did a wrong
`--key`. In a column that is not the key, `1-2-3` is saved as `2001-02-03`. `e7d3cb9` has it too.

**Cause.** A stamp that does not fit its row's key counts as no stamp, so the file counted as no export, and could add any key.

**Open.** `checks/open_bugs/unedited-rows-land-under-new-keys.sh` is expected to fail.
