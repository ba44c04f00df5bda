# S33. Undo took a merge of 0.1 for a save, on a branch that had been remade

**Found by** work on another fix, by reading.

**How it showed.** Under 0.1, branch `t` saved a key, `u` was made from it, and `t` was deleted, made again and merged with `u`. After the upgrade, `undo` on `t`
saved the old value. Merging `t` would then have erased the work of `u`.

**Cause.** 0.1 logged merges as it did saves. A commit counted as the branch's own if it had the branch's name.

**Fix.** On a local branch, a commit that another branch, a tag or mainline also has may have been merged.

**Test.** `nor_is_one_that_brought_the_work_of_an_earlier_branch_of_the_same_name`, in `replica/undo/format_1.rs`.

**Cost.** A save of 0.1 on a local branch cannot be undone once its commit has been merged or branched from. It can be reverted.
