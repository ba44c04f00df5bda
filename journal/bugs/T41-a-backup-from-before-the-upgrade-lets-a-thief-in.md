# T41. A backup from before the upgrade restores with no hold

**Fixed for a backup that e7d3cb9 made. Open for copies that look like an upgrade.** Found by a tester of restores. e7d3cb9 has it too.

**How it showed.** A depot was backed up by an earlier release, and upgraded. It revoked a van, and lost its disk. The backup was restored on a new one, and the revoked van synced at once.

**Cause.** The hold started when a record that the copy remembered was gone, and an earlier release kept none.

**Fix.** A depot that `backup` made, and that knows of no record, is held when it is first used. A depot that is upgraded where it stands is no backup, so no night waits for that.

**Our first fix** also held such a depot after a lossy `salvage`, which marked it as a backup. The fault test `a_lost_commit_takes_no_later_one_with_it` failed on a depot of format 1.
A salvage now leaves a mark of its own. It cannot read the old one, so an earlier release's backup that loses commits to a salvage is not held.

**What it costs.** Such a backup needs `members --confirm` on the same disk too, and where nothing was ever revoked. A record beside it proves nothing: an earlier attempt at the same restore may have begun it.

**What is left.** A copy that 0.1 made has the same bytes as a depot that is being upgraded for the first time, since 0.1 noted neither a place nor a backup. Any rule that holds it holds every upgrade.
A copy of e7d3cb9's files that was made by hand knows that it is a copy, but has the same bytes as a depot that is upgraded by copying its directory, as the stored fleet of format 2 is.
Holding it is possible, by `is_fresh_copy` in place of `is_unused_backup`, and would stop the first night of those upgrades. We chose not to. The steps for upgrading end with a new backup.

**Tests.** In `an_upgrade_keeps_the_members.rs`, `an_earlier_releases_backup_serves_nobody_until_its_members_are_confirmed`, on a backup that e7d3cb9 made.
`a_copy_from_before_the_upgrade_forgets_no_revocation_on_a_new_disk` is expected to fail.
