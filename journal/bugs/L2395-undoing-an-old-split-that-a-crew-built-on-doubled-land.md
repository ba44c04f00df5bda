# L2395: Undoing an old split that a crew built on doubled land

**Found by.** An independent test of [rule 18](../one-lot-at-a-time.md).

**How it showed.** The parent stood over the pieces of its child.

**Cause.** That child had no lineage to put back.

**Fix.** `undo` refuses, and names the commit to revert.

**Test.** `a_committed_split_is_reverted_and_not_undone`, in `crates/larchdb/tests/land/old_splits_lose_no_land.rs`.
