# F48. A column that was empty in the first 4,096 rows had no type there

**Found by** an audit.

**How it showed.** A number typed into it was stored as text. If it was called `wkt`, an unedited file made features of 4,096 records.

**Cause.** Each batch of rows was judged before later ones had shown the table's shape. Rows that equalled their records taught nothing.

**Fix.** The shape is learnt from all the file's keys first. An empty `wkt` cell never makes a feature of a stored record.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_column_that_only_the_last_rows_fill_has_its_type_in_the_first`.

**Cost.** Records that are imported over stored data are sorted twice, and every stored one is parsed. It was not timed.
