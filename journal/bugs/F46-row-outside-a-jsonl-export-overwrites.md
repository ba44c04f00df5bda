# F46. A row that was added to a JSON Lines export overwrote later work outside its range

**Found by** an audit.

**Cause.** F30's fix asked whether the key had changed since the export, and took a key that the export did not cover for unchanged.

**Fix.** Such a row replaces a value only if an export showed that value. It is also refused for a key that has been deleted.

**Tests.** In `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `a_row_that_is_added_outside_the_exported_range_replaces_nothing`.

**Cost.** A program that mixes writes of other keys into an export needs `--keep-mine`.
