# S757. An old save stopped a plain `undo`

**Found by** the review of the fix of [S212](S212-undo-erased-another-programs-write.md).

**How it showed.** A script's save had merged long ago. It saved again in a new run, and its `undo` in a third was refused until a collection.

**Cause.** Every sitting in the log counted as one that the caller might be.

**Fix.** A merged save counts only for an hour. It must count at first: on a serving depot a typo merges within seconds, and its author's `undo` would take a colleague's newer save.

**Test.** `a_save_that_merged_long_ago_puts_no_undo_in_doubt`, which went when [`undo` came to take only a save from the same session](R2197-undo-took-the-save-of-another-person-on-the-same-account.md).
