# R201. Rejecting a wipe erased the day's earlier saves

**Found by** a review of merging, with a script on real processes.

**How it showed.** A crew edited records and then wiped the district. After `reject`, the edits were in no history.

**Cause.** The edits and the wipe folded into one commit, which has only each key's last state.

**Fix.** The commit carries its saves, and `reject` withdraws [a span of them](../rejecting-a-span-of-saves.md). Two earlier fixes made extra commits and [caused worse bugs](S621-drafts-became-a-commit.md). A third kept the saves only on the van.

**Test.** `crates/larchdb/tests/review/a_slip_hides_no_earlier_save.rs`, and `saves_under_a_slip_outlast_their_van`.
