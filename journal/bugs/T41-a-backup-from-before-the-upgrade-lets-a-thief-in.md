# T41. A backup from before the upgrade restores with no hold

**Fixed, but for a copy that was made under 0.1, which is a stated limit.** Found by an audit of restores. e7d3cb9 has it too.

**How it showed.** A depot was backed up by an earlier release, and upgraded. It revoked a van, and lost its disk. The backup was restored on a new one, and the revoked van synced at once.

**Cause.** The hold started when a record that the copy remembered was gone, and an earlier release kept none.

**Fix.** A depot that `backup` made, and that knows of no record, is held when it is first used. A depot that is upgraded where it stands is no backup, so no night waits for that.

**Our first fix** also held such a depot after a lossy `salvage`, which marked it as a backup. The fault test `a_lost_commit_takes_no_later_one_with_it` failed on a depot of format 1.
A salvage now leaves a mark of its own. It cannot read the old one, so an earlier release's backup that loses commits to a salvage is not held.

**What it costs.** Such a backup needs `members --confirm` on the same disk too, and where nothing was ever revoked. A record beside it proves nothing: an earlier attempt at the same restore may have begun it.

**Copies made by hand.** The first rule asked whether `backup` had made the copy, so `cp -a` of the same depot still let the thief in. Such a copy has the same bytes as a depot
that is upgraded by copying its directory, and we had chosen not to stop that upgrade's first night. That was the wrong way round: the hold costs one command and says which, while the thief gets in unseen.
Now any depot that has moved and knows of no record is held, unless it was only salvaged. `init` and `clone` start the record, or a copy of a new depot that had never served would be held too.

**The limit.** A copy that was made under 0.1 has the same bytes as a depot that is being upgraded for the first time, since 0.1 noted neither a place nor a backup. Any rule that holds it holds every upgrade.

**Tests.** In `an_upgrade_keeps_the_members.rs`: `an_earlier_releases_backup_serves_nobody_until_its_members_are_confirmed`, `so_does_a_hand_copy_of_an_upgraded_depot_that_has_yet_to_serve`,
and for the limit's remedy `a_copy_from_0_1_shuts_a_revoked_van_out_once_it_has_met_another_depot`. In `a_restored_depot_forgets_no_revocation.rs`: `a_new_depot_has_its_record_before_it_ever_serves`.
