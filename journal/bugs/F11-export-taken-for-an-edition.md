# F11. An export with most rows edited lost columns

**Found by** an earlier review.

**How it showed.** With 6 of 10 rows edited in a file of two columns, all 10 lots lost their other fields.

**Cause.** A count of edited rows decided that a file was a new edition.

**Fix.** An edition is a file with no stamps that is imported with `--replace --overwrite`.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`an_export_with_most_rows_edited_keeps_the_columns_that_it_lacks`.

**Cost.** A new edition needs `--overwrite`.
