# A31. `revert` expired watch cursors with no collection

**Found by** an audit.

**How it showed.** After a `revert`, `watch --since` exited with 12 for a cursor in the middle of a commit. Nothing was lost.
`e7d3cb9` has it too.

**Cause.** `withdraw` ends in `undo::forget_after_seal`, which clears the log of moves without `keep_for_cursors`. By reading, the
other callers of `undo::forget` do the same.

**Fix.** `withdraw` copies the log for cursors before it clears it. The other callers are as they were: they follow a restore or a
rescue, where the log's versions may be damaged or another copy's. [A34](A34-stamps-expire-with-no-collection.md) has since covered them.

**Tests.** In `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`:
`a_cursor_in_the_middle_of_a_commit_outlasts_a_revert`.

**Cost.** Each `revert` writes one record with the log's versions, and they stay until the next collection.
