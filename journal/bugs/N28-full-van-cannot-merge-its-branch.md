# N28. Work on a local branch that is larger than the free room cannot leave the van

**Found by** an audit.

**How it showed.** With 44 MB of photos on a local branch of a 100 MB disk, `merge` exits with 9, also after a collection. `sync` then has nothing to deliver.

Saves that put a key back behind an unsent commit could not be sent either, and by reading, such a branch could not be deleted.

**Cause.** The work was copied twice. `merge` sealed its source by copying, since only the default branch could be sealed as whole versions. Then the merge wrote the
source's values into the target's tree. A commit with a put-back rebuilds its branch in that same way.

**Fix.** Any branch can be sealed as whole versions, and `merge` and deleting a branch do so on a full disk. A join settles its keys as before, but can build the
resulting tree from another stored version, writing only what differs from that. A marked commit starts from the saves. A merge on a full disk starts from
whichever side has changed more.

**Tests.** In `crates/larchdb/tests/room/transfers_fit_the_disk.rs`: `a_local_branch_that_is_larger_than_the_free_room_is_merged_and_delivered`, `a_full_van_sends_a_put_back`,
`a_branch_that_fills_the_disk_can_be_deleted` and `a_merge_that_fits_from_neither_side_changes_nothing_and_leaves_a_way_out`.

**Cost.** Depots keep such a commit's whole versions for good, as in N4. Sealing a marked commit reads its saves once more.

**Limit.** The merged version must hold both sides, so the smaller side's changes and any conflicts need room. Otherwise `merge` exits with 9 and changes nothing.

**Why not a fast-forward.** A van syncs every night, so its default branch has nearly always moved since the local branch began.
