# D17. `clone --seed` installed a mainline that lacked nodes

**Found by** an earlier review.

**How it showed.** A seed with one flipped bit, or one that 0.1 collected meanwhile, gave "Joined" and a van that could not be
read.

**Cause.** Linked leaves were never read, and the verdict on copied ones was thrown away.

**Fix.** Every live node of each linked or copied segment must pass its checksum, or no store is left.

**Tests.** `a_seed_with_a_damaged_or_missing_node_leaves_no_store` in `crates/store/tests/store/adopted_stores_share_segments.rs`.

**Cost.** A seeded clone reads the whole seed once. A damaged seed is refused, and is not mended from the depot.
