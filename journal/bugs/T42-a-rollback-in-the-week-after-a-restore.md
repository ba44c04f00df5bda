# T42. For a week after a restore, a mainline does not show a depot that it was rolled back

**Open.** Found by a tester of the fix for [S34](S34-second-rollback-goes-unnoticed.md). e7d3cb9 notices no rollback by a mainline.

**How it shows.** A restored depot cancels an invitation and replaces its token. Within the week its files go back to a snapshot, in place. A van shows it a later mainline of its own, and it keeps both.

**Cause.** A step bears no date and no life. So a mainline that the depot signed and lacks may be one that the known restore lost.

**What was considered.** Counting every such mainline voids the token again for each van that calls after an ordinary restore. Counting those that start from a mainline which arrived after the restore
does so too, since a restored depot that merges the same commits comes to the same mainlines. A step that names its life would tell, but that changes what depots sign.

**Test.** `and_in_the_week_after_a_restore` in `a_depot_that_went_back_notices.rs` is expected to fail.
