# R201. Rejecting a wipe erased the day's earlier saves

**Found by** a review of merging, with a script on real processes.

**How it showed.** A crew edited records and then wiped the district. After `reject`, the edits were in no history.

**Cause.** The edits and the wipe folded into one commit, which has only each key's last state.

**Fix.** The van keeps the replaced saves, and gives them back when it hears of the rejection (`replica/replaced`). Two earlier fixes made commits of them, and [caused worse bugs](S621-drafts-became-a-commit.md).
A van of 0.3 still folds, and the operator and its crew are now told. See [what remains](../taking-back-what-was-meant.md#what-remains).

**Test.** `crates/larchdb/tests/a_slip_hides_no_earlier_save.rs`.
`checks/open_bugs/a-van-of-0.3-folds-saves-into-a-slip.sh` shows the rest.
