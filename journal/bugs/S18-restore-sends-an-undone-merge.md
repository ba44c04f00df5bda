# S18. A restored backup sent a merge that had been undone

**Found by** an audit.

**How it showed.** A van merged a trial branch, was backed up, undid the merge and synced. The restored backup sent the trial's commits, and they overwrote mainline.

**Cause.** Undoing a merge leaves no trace, since its commits are thought to be nowhere else. A backup holds them in its inbox.

**Fix.** A backup makes the default branch's merges final, as sending does. The crew reverts instead, and that travels.

**Test.** In `copies_drop_nothing_on_a_guess.rs`: `a_merge_that_a_backup_holds_cannot_be_undone`.

**Cost.** `undo` of a merge is refused after a backup.
