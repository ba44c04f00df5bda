# F24. An export that failed was remembered as made

**Found by** an earlier review.

**How it showed.** `export -o` was killed before its rename. The old file's next import undid other work.

**Cause.** The file's name pointed at the newer export, which had never reached the disk.

**Fix.** Names count for nothing. The record of an export that no file has is never looked up.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`files_with_the_same_cells_are_told_apart_by_their_stamps`.

**Cost.** None.
