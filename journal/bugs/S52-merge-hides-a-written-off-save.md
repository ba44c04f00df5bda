# S52. A `merge` after a write-off hides a save that the van still holds

**Open.** Found by the outside check, in seeds 1455904 and 1520408. e7d3cb9 hides the save even with no merge.

**How it shows.** The operator writes off a commit that its van still holds. The van's branch rightly stays on the old mainline, until the crew merges `main` or another crew's branch.
The save's keys then read as their old values, until the commit has reached a depot. A save over one ends as a conflict. Nothing is lost, and the old version is tagged, but `merge` does not say so.

**Cause.** `HeadEdit::merge` calls `join`, which skips the wait in `follow`.

**The fix left to try.** Refuse the merge with 11 until the commit is at a depot.

**Test.** `checks/open_bugs/merge-hides-a-written-off-save.sh` is expected to fail.
