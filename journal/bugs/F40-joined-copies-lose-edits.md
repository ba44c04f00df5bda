# F40. Two copies of a JSON Lines export, joined with `cat`, lost the first one's edits

**Found by** an audit, by reading.

**Cause.** The last row of a key won, though the second copy's row was only what had been exported.

**Fix.** In a file with stamps, a row that is as it was exported gives way to an edited one. Different edits of one key are refused,
with their lines.

**Tests.** In `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `joined_copies_of_json_lines_keep_both_sets_of_edits`.

**Cost.** A program that appends several writes of one key to an export needs `--keep last`.
