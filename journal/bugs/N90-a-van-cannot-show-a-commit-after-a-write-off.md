# N90. A van denied knowing a commit that its log listed

**Found by** the simulator: `--replay 19001775`, at 42cb55ed.

**How it showed.** A depot writes off commits in haste, and one is a van's own, so its branch stays on the older mainline. The crew picks another of them from the branch's log, to revert or cherry-pick.
The van said that no commit had that name. Nothing was lost, and the night ended.

**Cause.** A name was looked up among the merged commits and those that are held. A van holds few, and a written-off commit is not merged.

**Fix.** Such a commit is refused like any other whose change is not kept, and the message says that it was written off. The seed passes with no change to the simulator.

**Test.** `a_commit_that_a_branch_lists_and_mainline_has_written_off_is_called_so`.
