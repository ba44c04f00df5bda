# T42. For a week after a restore, a mainline did not show a depot that it was rolled back

**Fixed.** Found by an audit of the fix for [S34](S34-second-rollback-goes-unnoticed.md). e7d3cb9 notices no rollback by a mainline.

**How it showed.** A restored depot cancelled an invitation and replaced its token. Within the week its files went back to a snapshot, in place. A van showed it a later mainline of its own, and it kept both.

**Cause.** A step bears no date and no life. So a mainline that the depot signed and lacks may be one that the known restore lost.

**Fix.** During that week the depot signs a keepsake beside each head that it announces: its mainline, its life and the time of the restore. A peer stores the last, and shows it in its next `Hello`.
A depot that never had the mainline of a keepsake from since its restore has gone back again: `replica/members/keepsake.rs`. Steps stay as they were, and earlier builds skip both fields.

**Rejected.** Counting every lost mainline voids the token again for each van that calls after an ordinary restore. Counting those that start from a mainline which arrived after the restore
does so too, since a restored depot that merges the same commits comes to the same mainlines. A step that names its life would be refused by earlier builds.

**What it costs.** For a week after a restore, about 110 bytes with each head, and one small write on each peer that hears it. The peer's `Hello` to that depot is as much longer from then on.
Only a peer of this release that was linked to the depot in the lost time has a keepsake.

**Tests.** In `a_depot_that_went_back_notices.rs`, `and_in_the_week_after_a_restore`, which failed before. `each_restore_voids_the_token_once_however_many_vans_show_what_it_lost` guards the other side.
