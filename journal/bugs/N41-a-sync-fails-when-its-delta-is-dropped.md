# N41. A `sync` failed when its depot dropped the delta that it was downloading

**Found by** the first version of N18's test, which failed so in 2 of 60 runs.

**How it showed.** A depot whose disk was nearly full collected, and dropped its deltas. A van's `sync` that was downloading one failed with "no connected peer has the rest of parcel".

**Cause.** `learn_from` asked for another way when the van's own shelf had lost a delta, but not when every peer had. A server retried anyway, but a `sync` ended.

**Fix.** While its link is open, a `sync` asks the way again, at most twice. The step is not marked as failed: a closed link gives the same error, and the mark would cost a comparison of trees.

**Cost.** The van learns of the loss only after 20 s in which nobody offers the delta.

**Test.** `a_sync_finds_another_way_when_the_depot_drops_its_delta` in `tests/one_budget_for_room.rs`.
