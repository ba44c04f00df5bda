# F8. Rows outside the exported range overwrote other work

**Found by** an earlier review.

**How it showed.** A lot that was added to a district's file replaced another crew's lot of that key, with no conflict.

**Cause.** A key outside the export's range had the stored record as its base.

**Fix.** A row with no stamp of its own may only add a key, wherever that lies.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`a_row_with_no_stamp_of_its_own_may_only_add_a_key`.

**Cost.** Two crews that add one key meet in a refusal, where inside the range there was a conflict.

**What failed.** The model of files found that an added row needs a receipt even if it equals the stored record. Otherwise the
same file brought it back after a deletion.
