# L2396: Resolving old splits that share a child lost land

**Found by** an independent test.

**How it showed.** Two splits of Larch 0.4 gave a child one key. Keeping one side lost the other's land.

**Cause.** Nothing in the data leads from such a child to its change.

**Fix.** A depot finds the parents in the commits that created the key, and takes the losing split back. A van lacks those commits, and cannot tell this conflict from two drawn lots, so there it stays open.

**Test.** `choosing_between_pieces_with_one_number_takes_the_other_split_back`, in `crates/larchdb/tests/land/old_splits_lose_no_land.rs`.
