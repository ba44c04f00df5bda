# F2. Importing one district made another's file undo work

**Found by** an earlier review.

**How it showed.** North and south were exported together, and north came back. After a new export of both, the old south file
undid all 30 of a crew's edits.

**Cause.** An import was linked to the version that had been exported, and not to its own export.

**Fix.** The stamp names the export, whose id covers its range.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`importing_one_district_does_not_spoil_anothers_file`.

**Cost.** That of the stamps, which [the design](../stamps-in-exported-rows.md) lists.
