# D30. A rescue put a reverted commit back on mainline

**Found by** an audit.

**How it showed.** A van delivered a commit by bundle, and the depot reverted it. The van then failed to read that commit, and saved
its edits again. They reached mainline with no conflict.

**Cause.** The edits had a new commit, which the revert did not name. On seeing the original in mainline, the van withdrew the
original. It also took that commit for the work of a copy of itself, since its branch no longer had it.

**Fix.** Edits that are saved again are committed at once and alone, as a *stand-in* whose message names its originals. A depot that has merged both
a stand-in and a revert of its original withdraws the repeated writes, whatever has become of the van. See [the rule](../saving-edits-again.md).

**Tests.** `a_revert_holds_whatever_the_van_does_after_its_rescue` and `a_revert_of_the_second_of_two_lost_commits_leaves_the_first` in
`crates/larchdb/tests/damage/no_damage/saved_again.rs`, and `a_revert_holds_although_the_van_has_saved_that_commit_again` and
`a_late_original_does_not_undo_the_revert_of_its_stand_in` in `no_damage_destroys_sound_work.rs`. The audit's script failed in its four forms before the fix, and passes with it.

**Cost.** The reverted values show for one step of mainline. On a depot of an earlier release, or where two lost commits wrote one key, they show until the van
has seen the originals in mainline and has sent again.

**By field.** A record that the crew had edited again before the rescue is one write in the stand-in, which kept the reverted field. The van cannot
split that write, since the version between the two edits is what it cannot read. The depot has both commits, so it joins the record without the reverted
fields, and the key is a conflict. An ordinary write was not chosen: the crew may have meant that value again since. A depot of an earlier release makes no such conflict.
`a_reverted_field_that_a_stand_in_repeats_is_disputed` tests it, and the open bug's script failed before and passes now.

**What failed.** Saving the edits again as joins needs no record, but makes a conflict of every key of a commit that was never sent.
The first fix always withdrew the stand-in. An audit showed that a late original then undid a revert or a correction of the stand-in.
The second kept a record on the van, which a backup or a second rescue lost, and it caused D36.
