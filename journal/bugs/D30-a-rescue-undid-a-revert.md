# D30. A rescue put a reverted commit back on mainline

**Found by** a tester.

**How it showed.** A van delivered a commit by bundle, and the depot reverted it. The van then failed to read that commit, and saved
its edits again. They reached mainline with no conflict.

**Cause.** The edits had a new commit, which the revert did not name. On seeing the original in mainline, the van withdrew the
original. It also took that commit for the work of a copy of itself, since its branch no longer had it.

**Fix.** Edits that are saved again are committed at once and alone, as a *stand-in*. When the originals turn up, the stand-in is
withdrawn on each key that the crew has not written since, and the originals only on the others.

**Tests.** `a_revert_holds_although_the_van_has_saved_that_commit_again` in `crates/larchdb/tests/no_damage_destroys_sound_work.rs`.

**Cost.** The reverted values show until the van has seen the original in mainline and has sent again. If only some of the originals
of one rescue turn up, or none does for 45 days, the stand-in stays, and a revert must name it.

**What failed.** Saving the edits again as joins needs no record, but makes a conflict of every key of a commit that was never sent.
