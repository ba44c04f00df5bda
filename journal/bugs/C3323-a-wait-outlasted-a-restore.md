# C3323. A wait kept its answers across a restore

**Found by** an independent test of recent fixes, with a script on real processes.

**How it showed.** A van with 1,600 photos ran `wait --delivered`. Its only depot died meanwhile, and was restored from an older backup. The wait succeeded on its link to the restored depot, which lacked 150 keys and 91 photos.

**Cause.** A wait gathers a receipt for the commits and answers about each photo, perhaps over several links, and none was ever forgotten. For commits that was so in 0.4.0 too. For photos it came from [resuming the check of a large cache](N2926-a-large-cache-kept-a-new-photo-off-a-link-that-drops.md).

**Fix.** A depot's greeting has a number that changes whenever its server starts, and no restore happens without that. When a member meets another number than it last did, its waits begin again. A link that was only cut keeps them.

Our first fix remembered every number that it had met. Another independent test (C3420) then lost the depot during a wait, and the van finished at one that it knew already and that lacked its work.

We did not start afresh on every link, since a wait would then never end on a link that drops. Nor did we wait for the depot to lack something, since the lost photos may all be among those that it has answered for.

**Cost.** About 10 bytes in a depot's greeting. A member that has ever waited makes one durable write when it changes depot. One that keeps making new links to two depots in turn must finish a wait between two of those.

**What remains.** A van that reaches depots only through its neighbours hears no greeting of theirs, and an independent test (C3421) showed the same loss there. Receipts and answers about photos would have to carry the number. And a depot can always be lost just after a wait has ended.

**Test.** `a_wait_keeps_its_answers_across_a_cut_and_not_across_a_restore` and `a_wait_does_not_take_one_depots_answers_to_another`. `a_wait_through_a_neighbour_begins_again_after_a_restore` is expected to fail.
