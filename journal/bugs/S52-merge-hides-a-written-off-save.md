# S52. A `merge` after a write-off hid a save that the van still held

**Found by** the outside check, in seeds 1455904 and 1520408. e7d3cb9 hides the save even with no merge.

**How it showed.** The operator wrote off a commit that its van still held. The van's branch rightly stayed on the old mainline, until the crew merged `main` or another crew's branch.
The save's keys then read as their old values, until the commit had reached a depot.

**Cause.** `merge` called `join`, which skips the wait in `follow`. So did `revert`.

**Fix.** Such a merge is refused, on any branch that has the commit. A revert is made on the mainline that the branch has, and is refused if its target is newer.

**Test.** `no_merge_or_revert_hides_such_a_save`, in `a_branch_has_all_its_own_work.rs`. The script that showed the bug failed before the fix and passes with it.

**Cost.** Until a depot has merged the commit, the crew can read `main` but not merge it.

**Not taken.** Exit code 11. `merge` already exits with 3 when it needs a mainline that only a sync can bring, and programs that retry on that need no change.
