# F54. A program's `--replace` was booked as an import of a clerk's export

**Found by** an audit of the clients. The fix of F32 caused it.

**How it showed.** A clerk exported everything, and a program then replaced a new range with its own rows. The clerk's file was refused under `--replace` for the program's key,
and the advised `--keep-mine` deleted that key with no conflict.

**Cause.** The program's file had none of the export's keys, so it looked like that export, and its receipts were stored under the export's id. The real file then seemed to take them back.

**Fix.** Files that only look like an export keep their receipts under another id. A stamped file never reads those.

**Tests.** In `crates/larchdb/tests/cli/files_with_no_stamp_undo_no_work.rs`: `a_programs_rows_are_not_booked_as_edits_of_an_export`.
It fails without the fix.

**Cost.** One more look at the branch's receipts for each export that a file looks like.
