# F30. A row that was added to a JSON Lines export overwrote another crew's new key

**Found by** an audit.

**How it showed.** A clerk added a row with no stamp to an export, and another crew added the same key meanwhile. The import
replaced the crew's value, with no note. `e7d3cb9` made a conflict.

**Cause.** `Judge::base` took every unstamped JSON Lines row for a plain write, even where the file's other stamps prove that it
is an export.

**Fix.** In a file that has stamps, such a row replaces a stored value only if the export is known here, and does not show that
the key has changed since. Otherwise it is judged as in a CSV export. The crew model no longer takes it for a plain write.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`a_row_that_is_added_to_json_lines_replaces_no_later_work`.

**Cost.** It is a refusal, where `e7d3cb9` made a conflict. A program that mixes its own rows into an export may need
`--keep-mine`, as on a replica that does not know the export. A row outside the export's range is still a plain write.
