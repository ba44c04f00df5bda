# N42. One commit that just fitted took most of a depot's room

**How it showed.** A single value of 20 MiB left 30 MiB of a disk of 100, and other crews' large days were then refused.

**Cause.** We had blamed the rule that lets a commit in. A listing showed otherwise: the value took 20 MiB and the store's reserve 10. The other 40 were two deltas, the van's
upload and a step copied from it. Neither had been measured against the disk, and nothing brought on the collection that would have dropped them.

**Fix.** No delta is made or kept that takes over a quarter of the free room, however it came about. The bound was a third, which is just where the next collection drops it.

**Why not refuse such a commit.** Asking eight times a commit's size, in place of four, would also refuse honest days on a depot that has room for them.

**Cost.** Vans get that one mainline by comparing trees.

**Test.** `a_commit_that_just_fits_leaves_half_of_a_depots_room` in `tests/one_budget_for_room.rs`.
