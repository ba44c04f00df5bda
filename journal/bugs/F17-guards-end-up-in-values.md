# F17. The apostrophe that guards a cell ended up in values and keys

**Found by** an earlier review.

**How it showed.** A CSV export that was converted to GeoJSON made 12,850 false edits. `'1-2` edited to `'1-2A` kept its
apostrophe.

**Cause.** Only the CSV reader took guards off, and only where the text behind still needed one.

**Fix.** An export guards every text that starts with an apostrophe, so an import can take one off any cell. The stamp says that
the row was exported as CSV, whatever format it returns in.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `a_table_that_was_converted_to_json_keeps_no_guard`,
`guarded_text_is_taken_literally_and_loses_just_its_guard`.

**Cost.** A text that starts with an apostrophe must be typed with two in a CSV export.
