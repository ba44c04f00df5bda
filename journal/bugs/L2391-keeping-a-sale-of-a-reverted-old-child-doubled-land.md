# L2391: Keeping a sale of a reverted old child doubled land

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** The parent and the child both stood, with no conflict.

**Cause.** The change was offered in the child's lineage, which cannot list it.

**Fix.** The parent's lineage offers it.

**Test.** `keeping_the_sale_of_a_reverted_child_offers_its_split_again`, in `crates/larchdb/tests/land/old_splits_lose_no_land.rs`.
