# S47. A copy dropped a merged write whose value its branch showed already

**Found by** a tester of the core, by reading. It is a gap in the fix of [S20](S20-raw-copy-sends-an-undone-merge.md).

**How it showed.** Two crews wrote one value, and one of them on a local branch, which it then merged. The van was restored from a raw copy before it had sent that.
When the other crew changed its value, the first crew's was gone, with no conflict.

**Cause.** A copy takes an unsent merge off its branch and joins the values that change by that. This one did not change, so nothing recorded it.

**Fix.** The copy also joins each dropped commit's values that the branch shows without it.

**Tests.** `a_raw_copy_joins_a_merged_value_that_another_crew_had_written_too`, in `copies_drop_nothing_on_a_guess.rs`, and
`a_raw_copy_joins_a_merged_value_that_its_branch_showed_already` in the model, whose history ends without that value on the earlier build.

**Cost.** One more commit for each such merged commit. A disk with no room for a copy of the merged values leaves them out, as it must still send the rest.
A merged revert that changed no value has nothing to join, and stays only on its local branch.
