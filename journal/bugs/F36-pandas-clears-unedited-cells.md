# F36. An unedited CSV export that passed through pandas cleared texts such as `None` and `N/A`

**Found by** a tester.

**How it showed.** With default options pandas empties `NA`, `N/A`, `None`, `null`, `nan` and the like, and the import saved the
empty cells. It also saved `Infinity` as `inf` and the text `true` as `True`, and through LibreOffice `12:30:45.123456` as
`12:30:45.12`. `e7d3cb9` has it too.

**Cause.** `needs_guard` gave those texts no apostrophe.

**Fix.** An export guards every text that pandas reads as missing (its `STR_NA_VALUES`), and `inf` and `infinity`. The text `true`
and the fractions of a second are still saved as edits, and have a line under the known issues.

**Tests.** In `crates/larchdb/tests/cli_stale_exports_undo_no_other_work.rs`:
`text_that_pandas_would_clear_is_exported_with_a_guard`.

**Cost.** A script that reads the cells sees `'N/A`, as it sees `'02138`.
