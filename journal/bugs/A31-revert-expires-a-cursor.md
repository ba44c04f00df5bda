# A31. `revert` expired watch cursors with no collection

**Found by** a tester.

**How it showed.** After a `revert`, `watch --since` exited with 12 for a cursor in the middle of a commit. Nothing was lost.
`e7d3cb9` has it too.

**Cause.** `withdraw` ends in `undo::forget_after_seal`, which clears the log of moves without `keep_for_cursors`. By reading, the
other callers of `undo::forget` do the same.

**Open.** `checks/open_bugs/revert-expires-a-cursor.sh` is expected to fail.
