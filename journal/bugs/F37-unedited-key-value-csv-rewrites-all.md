# F37. An unedited `key,value` CSV export, imported with `--key key`, rewrote every value

**Found by** an audit.

**How it showed.** `orchard` became `{"value":"orchard"}`. `e7d3cb9` has it too.

**Cause.** With a key, each row was laid over the stored value as a record, though no export of records has just these columns.

**Fix.** The stamp says whether its row has a whole value or a record's fields, and the wrong reading is refused. That also covers a JSON Lines
export with `--key key`, and records with just the fields `key` and `value` without `--key`, which an audit found later.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`: `an_export_of_whole_values_is_not_taken_for_records`. In
`crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `whole_values_and_records_are_not_taken_for_each_other`.

**Cost.** None known.

**What failed.** The first fix looked for a cell that was the whole value of its stamp. A file in which every value was edited has none.
