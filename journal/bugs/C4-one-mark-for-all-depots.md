# C4. A van skipped a depot's commits after meeting another depot

**Found by** an earlier review.

**How it showed.** A van got depot b's mainline from a neighbour, was linked to depot a, and then synced with b. It kept no copy of b's
write, which was lost with b's disk.

**Cause.** One mark said how far the van had asked, and it moved past commits whose authors had not been asked.

**Fix.** The mark is replaced by a list. Each depot's commit joins it in the batch that moves the van's mainline, and leaves it when
the van has it, two depots have it, or the depot declines. If the mainlines that it would refer to are gone, it travels as any other
commit. `status` counts the list.

**Test.** `a_van_keeps_a_depots_commit_whatever_depot_it_met_first`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** One small record for each such commit. A van of a lone depot that only ever reaches vans never empties the list.

**What failed.** A mark for each depot was the first idea. It would still pass over whatever a round left out, which is C5.
