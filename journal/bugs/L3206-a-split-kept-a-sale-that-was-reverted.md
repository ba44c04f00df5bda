# L3206: A split kept a sale that was reverted

**Found by** tracing [F2531](F2531-a-revert-met-a-files-edit-by-the-order-of-syncs.md).

**How it showed.** A van split a sold lot while the office reverted the sale. Both pieces kept the buyer, with no conflict.

**Cause.** A revert leaves a later write standing, and has no value of its own to set against it. The buyer had moved on to other keys.

**Fix.** Under rule 18, a revert is a side against a change that found the very record which the revert found, if neither had seen the other. The side is the record that the revert left. Keeping it asks whether the change stands, as for any edit of a parent.

**Limit.** If the van had edited the lot again in an earlier commit, that edit stays as any later write does, and so do the pieces.

**Test.** `a_split_conflicts_with_the_revert_of_a_sale_that_it_was_made_on`, in `crates/larchdb/tests/land/wrong_land_is_always_a_conflict.rs`.
