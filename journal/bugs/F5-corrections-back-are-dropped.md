# F5. Eleven corrections back to earlier values were all dropped

**Found by** an earlier review.

**How it showed.** A fresh export with 11 values typed back changed nothing. With 10 it worked.

**Cause.** An older export explained the file with fewer edits, and won.

**Fix.** The stamps are of the stored records, so the rows are laid over them.

**Tests.** In `crates/larchdb/tests/cli/stale_exports_undo_no_other_work.rs`:
`files_with_the_same_cells_are_told_apart_by_their_stamps`.

**Cost.** That of the stamps, which [the design](../stamps-in-exported-rows.md) lists.
