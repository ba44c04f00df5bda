# S53. On a depot, a merge was undone and reached mainline all the same

**Found by** an audit. e7d3cb9 has it too.

**How it showed.** `undo` ran while a large merge into `main` was being integrated. It exited with 0, and mainline then had the whole merge. The depot took itself for a copy.

**Cause.** Sending a merge's commits makes it final, and integrating them did not.

**Fix.** A depot's merge of local work into `main` is final from the start. `merge` integrates it at once, so there was never a dependable moment to undo it.

**Test.** `a_depot_cannot_undo_a_merge_that_it_has_yet_to_integrate`, in `replica/undo/merges.rs`.

**Cost.** If the integration fails, as on a full disk, the merge takes a `revert` and not an `undo`.
