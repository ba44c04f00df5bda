# F32. A JSON Lines export of an empty range, filled in, deletes other crews' new keys

**Found by** an audit.

**How it showed.** Imported with `--replace`, it deletes keys that were added since the export. So does an export all of whose
rows were replaced. `e7d3cb9` kept them.

**Cause.** No row is left to carry a stamp, so the file is the same bytes as a program's list of writes. The model's test of this
case, `an_export_of_nothing_is_remembered`, was given an export with rows when stamps came in.

**Fix.** A stamped export leaves no stamp in a file only if none of its rows is left, and an empty one is the simplest case. So under
`--replace`, a file with no stamps is compared with the JSON Lines exports that the replica remembers. If it has no key of one, the keys
that have changed since that export are refused.

**Tests.** `an_export_of_nothing_is_remembered` is back as `e7d3cb9` had it, and the crew model no longer excuses JSON Lines with no
stamps. In `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `an_export_with_none_of_its_rows_left_deletes_no_newer_key`,
`a_programs_rows_replace_a_range_whatever_has_been_dumped`.

**Cost.** A program that replaces a range with its own rows needs `--overwrite` to undo others' writes, if that range was once exported with none of its keys ([F53](F53-one-dump-stops-a-programs-replace.md)). Such an
import sorts its rows twice on a replica that remembers any dump. Without `--replace`, or on another replica, the file is a list of writes.

**What was weighed.** A row with a stamp and no key would be real proof, but programs that read exports expect a key in every row.
Needing `--overwrite` for every deletion by a file with no stamps is simpler, and breaks every program of 0.1 that uses `--replace`.
I also made such a file need `--force` to delete the only key of its range. That broke a program's plain `--replace`, and was taken out.
