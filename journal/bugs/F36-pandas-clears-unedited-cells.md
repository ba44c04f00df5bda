# F36. An unedited CSV export that passed through pandas cleared texts such as `None` and `N/A`

**Found by** an audit.

**How it showed.** With default options pandas empties `NA`, `N/A`, `None`, `null`, `nan` and the like, and the import saved the
empty cells. It also saved `Infinity` as `inf` and the text `true` as `True`, and through LibreOffice `12:30:45.123456` as
`12:30:45.12`. `e7d3cb9` has it too.

**Cause.** `needs_guard` gave those texts no apostrophe.

**Fix.** An export guards every text that pandas reads as missing (its `STR_NA_VALUES`), `inf`, `infinity`, the truths,
and times that a spreadsheet would round. Where a cell had no guard, as in GeoJSON, text that comes back as a date or a time with
the same figures is refused. So is a truth in another case, or an emptied `None`, in a table.

About 90 awkward texts were sent through ten routes of GDAL, geopandas, pandas and LibreOffice, each in a column of its own. Up to 23 a
route were saved as edits before, and none is now.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`text_that_pandas_would_clear_is_exported_with_a_guard`. The rest are in `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`.

**Cost.** A script that reads the cells sees `'N/A`, as it sees `'02138`. Writing `1-2-3` out as a date on purpose needs `--exact`.
