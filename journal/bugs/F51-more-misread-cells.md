# F51. More cells that an import misread

**Found by** an audit.

| How it showed | Cause | Fix |
|---|---|---|
| A shapefile's `?ukasz` and trimmed text, and LibreOffice's text without its tab, were saved | No rule knew them | In an exported row they are refused |
| A shapefile's null for `""`, and its height of zero, were saved | The same | They are respellings, and are listed |
| pandas's `1.0` for the whole value `1` was saved | Whole values have no respellings | A number that its stamp shows to be respelt is refused |
| An edit of `09:00-17:00` to `10:00-16:00` was dropped | The end was read as a zone, and the instants were equal | Only a move to UTC is a respelling |
| `'5` for the number `5` was dropped | The texts were compared before the guard was looked at | In a CSV export it is an edit |

**Tests.** `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`.

**Cost.** Trimming a text on purpose in a GeoJSON export needs `--exact`.

**What stays.** These rules know the programs that were tried. A stamp shows that a cell differs, and never who changed it.
