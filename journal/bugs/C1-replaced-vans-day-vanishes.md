# C1. Replacing a van deleted the day that a neighbour carried

**Found by** an earlier review.

**How it showed.** A van gave its day to a neighbour and died. The operator revoked it, as the manual says. The neighbour's sync exited
with 0, nothing named the commit, and its next collection deleted it. The dead van's last bundle was refused whole.

**Cause.** A barred commit was treated as garbage. The carrier took it out of its inbox, which was all that kept or offered it, and a
depot stored at most its id.

**Fix.** Barring now decides only where a commit is filed. Every replica stores a barred commit, vans offer theirs towards the depots,
and `status` names each until it is accepted or written off. A depot still refuses a revoked member's bundle, and believes nothing in
its header, but keeps its barred commits. A barred commit is fetched once, and only while there is room, so a thief cannot fill a disk
through it.

**Test.** `a_replaced_vans_day_is_carried_home_named_and_accepted` and `a_replaced_vans_last_bundle_can_be_accepted`, in
`crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.

**Cost.** A thief's commits that vans took before they heard of the theft now cross to the depot, and take room until they are written
off and `--change-days 0` or a short disk drops them. Each needs an operator's word.
