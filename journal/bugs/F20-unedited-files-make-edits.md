# F20. Unedited files made false edits

**Found by** an earlier review.

**How it showed.** Calc changed `50%` and `Mar-5`, NumPy rounded and abridged lists, a shapefile cut names and texts, blanks
became fields, ids were copied into properties, and bad bytes became U+FFFD.

**Cause.** Each was a spelling that the guard or the comparison did not know.

**Fix.** Any short text of digits, signs and the words of dates gets a guard, apart from plain numbers, ISO dates and lots.
NumPy's rounding is a respelling. What it abridges, what a shapefile cuts, and renamed columns are refused. Only an edition
makes a field of a blank. Bytes that the encoding lacks are refused with their line.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs` and
`crates/formats/tests/spreadsheet_files_give_one_result.rs`: `what_numpy_or_a_shapefile_spoils_is_never_saved`,
`an_unedited_table_adds_no_field`, `bytes_that_the_encoding_lacks_are_refused`,
`keys_and_whole_values_are_guarded_against_any_respelling`,
`text_that_a_spreadsheet_would_run_or_change_is_guarded_and_comes_back`.

**Cost.** More cells have an apostrophe. Cutting a time down to its date needs `--exact`.
