# F72. A table whose every row omits its last cell was refused

**How it showed.** ODK names a last column that no row has a cell for. The import stopped at the first row.

**Cause.** Any short row was taken for a sign of a file that had been cut, or that has another delimiter.

**Fix.** If all the first rows are equally short, and have the key and over half of the columns, that is the table's width. A later row of another width is still refused.
The omitted fields are empty in new records, and are left alone in stored ones, since the file says nothing of them. The import adds a note.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_column_that_every_row_omits_is_empty_in_new_records_and_clears_none`.
