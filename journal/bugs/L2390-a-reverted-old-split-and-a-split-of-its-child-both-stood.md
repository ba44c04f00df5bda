# L2390: A reverted old split and a split of its child both stood

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** The office kept a van's split of a child, and the parent stayed too.

**Cause.** A standing change was never linked to a fallen one of Larch 0.4.

**Fix.** It is, if that made the land which it found.

**Test.** `keeping_the_split_of_a_reverted_child_takes_the_parent_away`, in `crates/larchdb/tests/land/old_splits_lose_no_land.rs`.
