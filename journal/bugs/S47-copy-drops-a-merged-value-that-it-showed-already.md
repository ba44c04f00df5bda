# S47. A copy dropped a merged write whose value its branch showed already

**Found by** an audit of the core, by reading. It is a gap in the fix of [S20](S20-raw-copy-sends-an-undone-merge.md).

**How it showed.** Two crews wrote one value, and one of them on a local branch, which it then merged. The van was restored from a raw copy before it had sent that.
When the other crew changed its value, the first crew's was gone, with no conflict.

**Cause.** A copy takes an unsent merge off its branch and joins the values that change by that. This one did not change, so nothing recorded it.

**Fix.** The copy also joins each dropped commit's values that the branch shows without it.

**Tests.** `a_raw_copy_joins_a_merged_value_that_another_crew_had_written_too`, in `copies_drop_nothing_on_a_guess.rs`, and
`a_raw_copy_joins_a_merged_value_that_its_branch_showed_already` in the model, whose history ends without that value on the earlier build.

**What the first fix left.** A full disk skipped those joins, and a merged revert that changed no value had nothing to join. A value was also dropped if a second merge had made its key a conflict.

- The joins are now made on any disk, and for each side. `a_raw_copy_on_a_full_disk_joins_a_merged_value_that_another_crew_had_written_too` was an expected failure, and passes.
- No join can stand for such a revert: dropping it and repeating it are both guesses. So the doubt is removed where it arises. A merge into the default branch that brings a revert of
  other work cannot be undone, as that revert could not have been there, and a copy sends it as it is. `a_raw_copy_does_not_lose_a_merged_revert_under_a_later_write` was an expected failure that asked for
  a conflict. It now asks for the revert's own result. See also `a_merge_of_a_revert_is_final_unless_it_brings_the_reverted_work_too`.

**Cost.** One more commit for each such merged commit. A copy with no room for the repeated values sends nothing until it has. `undo` stops at a merge of a revert.

**Not taken.** Sending the merged commits and joining the old values beside them. That makes a conflict of every merged key in the usual case, where the original did send them.

[Rule 4](../disk-images.md) has since replaced this fix.
