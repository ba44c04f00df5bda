# D23. `salvage` dropped what a depot had merged after a lost commit

**Found by** an audit. Another found that it also dropped a van's later corrections, once mainline had moved.

**How it showed.** One sector of a sole depot's log was zeroed. Of the 20 intact saves after it, none came back if they had been merged.
On a van, a key that was put back to what either the old head or the later mainline showed kept the wrong value, with no conflict.

**Cause.** Salvage kept only the later branches, and took from each what its own mainline lacked. On a depot that is nothing after
each merge, and a key that was put back is in no such difference. Later tags, commits and revocations went too.

**Fix.** All later records that nothing could make again are set aside, and each comes back once what it needs is here. Facts are
checked as a peer's are. A van moves to the later mainline, and a depot merges its commits again. A branch then takes its later head
whole. If a commit of that head is lost, its edits are saved again, and each key that was put back is committed as a join.

If a merged commit is itself lost, the later mainline is tagged, and later commits wait for a peer to bring it. A lone depot that has
lost its own has nobody to wait for. It writes that commit off, merges the rest, and saves the difference from the later mainline.

**Tests.** `a_lone_depot_keeps_what_it_merged_after_a_lost_sector` and `corrections_after_a_lost_sector_outlive_a_salvage` in
`crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`, and `a_lost_commit_takes_no_later_one_with_it` in `tests/every_fault_in_turn`.

**Cost.** A depot's salvage merges again all that its last log held. A branch that takes its later head cannot undo earlier saves. The
write-off has its usual cost if a van brings the commit back. Later deletions of tags and branches are not repeated, and later
invitations and records of imports are not kept.

**What failed.** Moving a depot straight to the later mainline was ruled out, since merging reads every commit that a newcomer has not
seen. Making the lost commit again needs its saves, which are usually in the same sector. The first version looked for put-backs
only against the later mainline, and the new test found the other half.

An audit then lost the sector with the later mainline's own nodes. The corrections made on it were no difference from anything readable, and
local branches had no search for put-backs at all. Now those keys are named as lost, and a van keeps the head aside, to go over it again if
a sync brings that mainline: `corrections_outlive_the_loss_of_the_mainline_that_they_were_made_on`. Until then such a branch rests on the older mainline.

The same audit lost the ledger that a later commit names, which left that commit aside for good. The ledger is now made again from the later
one, and proved by its hash: `a_depots_later_commit_merges_once_a_van_has_brought_back_the_lost_one`. If 1,024 tries do not find it, salvage names the commit.
