# F1. A second clerk's copy of an export undid the first clerk's edits

**Found by** an earlier review.

**How it showed.** Two clerks edited copies of one export under one name. The second import put back all 40 lots that the first
had changed, with exit 0.

**Cause.** The same name was taken for the same file, so an untouched cell read as a take-back.

**Fix.** Each import leaves a receipt of the cells that it changed. A later row of that export with another value there is
refused, and `--keep-newer` or `--keep-mine` decides just those cells.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`: `two_copies_of_one_export_keep_each_others_edits`,
`two_exports_of_one_version_are_not_copies`.

**Cost.** One clerk who changes a cell again after importing it is refused too, since the bytes are the same.

**What failed.** Refusing the whole row was the first plan. It would have dropped the second clerk's edit of another field under
`--keep-newer`, so receipts are by cell.
