# F35. Importing another fleet's export again undid a later correction

**Found by** an audit.

**How it showed.** An edit in another fleet's export was imported, and corrected back. The same file then saved the edit again,
with no note. `e7d3cb9` has it too.

**Cause.** Receipts were kept, and history searched, only for exports of this fleet.

**Fix.** Another fleet's rows get receipts and a search of history like any others. They may still add any key.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`another_fleets_export_does_not_repeat_an_edit_that_was_changed_back`.

**Cost.** Each edited row is looked up in the whole log. A deleted key still comes back from such a file, as the manual says.
