# D30. A rescue put a reverted commit back on mainline (partly open)

**Found by** a tester.

**How it showed.** A van delivered a commit by bundle, and the depot reverted it. The van then failed to read that commit, and saved
its edits again. They reached mainline with no conflict.

**Cause.** The edits had a new commit, which the revert did not name. On seeing the original in mainline, the van withdrew the
original. It also took that commit for the work of a copy of itself, since its branch no longer had it.

**Fix.** In part. Edits that are saved again are committed at once and alone, as a *stand-in*. If the originals turn up and the ledger
shows a revert of each, the stand-in is withdrawn on each key that the crew has not written since. Otherwise the originals are.

**Tests.** `a_revert_holds_although_the_van_has_saved_that_commit_again` and `a_late_original_does_not_undo_the_revert_of_its_stand_in` in
`crates/larchdb/tests/no_damage_destroys_sound_work.rs`. `checks/open_bugs/rescue-undoes-a-revert.sh` is expected to fail.

**Cost.** The reverted values show until the van has seen the original in mainline and has sent again.

**What is left.** The revert is still undone if the rescue also took later commits that never left, if the van is restored from a backup
first, if the stand-in is itself replaced, or on a key that was saved and undone since. Reverting the stand-in then takes the values back.
The van cannot tell which of a stand-in's keys were the reverted commit's. A full fix has the stand-in name its originals, so that a
depot's merge applies a revert to both. That is a new rule of merging.

**What failed.** Saving the edits again as joins needs no record, but makes a conflict of every key of a commit that was never sent.
The first fix always withdrew the stand-in. A tester showed that a late original then undid a revert or a correction of the stand-in.
