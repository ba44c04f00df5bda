# F37. An unedited `key,value` CSV export, imported with `--key key`, rewrote every value

**Found by** a tester.

**How it showed.** `orchard` became `{"value":"orchard"}`. `e7d3cb9` has it too.

**Cause.** With a key, each row was laid over the stored value as a record, though no export of records has just these columns.

**Fix.** A row whose `value` cell is the whole value that its stamp names proves what the table is. With `--key` the file is then
refused.

**Tests.** In `crates/larchdb/tests/cli_stale_exports_undo_no_other_work.rs`:
`an_export_of_whole_values_is_not_taken_for_records`.

**Cost.** One hash for each stamped row of a table with a column `value`. A file in which every value was edited has no such row,
and is still read as records.
