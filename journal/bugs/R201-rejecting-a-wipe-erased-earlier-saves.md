# R201. Rejecting a wipe erased the day's earlier saves

**Found by** a review of merging, with a script on real processes.

**How it showed.** A crew edited records and then wiped the district. After `reject`, the edits were in no history.

**Cause.** The edits and the wipe folded into one commit, which had only each key's last state.

**Fixes that failed.** Two made extra commits and [caused worse bugs](S621-drafts-became-a-commit.md). A third kept four values for each key on the van. It lost them with the van, on a full disk, and under a cherry-pick.

**Fix.** The commit [carries its saves](../a-commit-carries-its-saves.md), and `reject` withdraws [a span of them](../rejecting-a-span-of-saves.md). They also go along when a local commit is picked, or a damaged one is saved again.

**What remains.** A commit that an earlier release sealed lists no saves, and `held` says so.

**Test.** `crates/larchdb/tests/review/a_slip_hides_no_earlier_save.rs`, `tests/history/a_commit_carries_its_saves.rs`, and `saves_under_a_slip_outlast_their_van`.
