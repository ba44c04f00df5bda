# L2397: Reverting a forgotten old split doubled land

**Found by** an independent test.

**How it showed.** After its lineage was deleted, a split of Larch 0.4 was reverted though a child had been split since.

**Cause.** The deletion was a put-back, so the lineage's write no longer stood. The revert looked for changes only among the writes that stood.

**Fix.** It looks among all the writes that it names.

**Test.** `a_forgotten_split_is_not_reverted_beneath_a_later_one`, in `crates/larchdb/tests/land/old_splits_lose_no_land.rs`.
