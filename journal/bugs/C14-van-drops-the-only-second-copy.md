# C14. A van with room dropped the only second copy of a day

**Found by** an earlier review.

**How it showed.** On 90 MB of data, one commit of the office used up the van's allowance of one edit for 64 keys. The crew's delivered
day never came back to the restored depot.

**Cause.** A lone depot told its vans that its mainline was safe, as two depots would, and a budget then applied whatever the free
space.

**Fix.** A lone depot is not two, and the budget applies only to what two depots have. Other copies go only when a collection leaves
the disk short, and `status` counts them.

**Test.** `a_large_van_with_room_keeps_all_that_only_one_depot_has`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** See [keeping the last copy](../keeping-the-last-copy.md).
