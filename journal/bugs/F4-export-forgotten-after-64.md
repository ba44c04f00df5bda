# F4. An export was forgotten after 64 later ones

**Found by** an earlier review.

**How it showed.** After 64 exports of its keys, a district's file with `--replace` deleted another crew's 20 new lots.

**Cause.** A file was compared with the newest 64 candidates only.

**Fix.** The export is looked up by the id in the stamp. One that has been let go leads to a refusal.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`files_with_the_same_cells_are_told_apart_by_their_stamps`.

**Cost.** That of the stamps, which [the design](../stamps-in-exported-rows.md) lists.
