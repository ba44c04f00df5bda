# L2396: Resolving old splits that share a child lost land

**Found by** an independent test.

**How it showed.** Two splits of Larch 0.4 gave a child one key. Keeping one side lost the other's land.

**Cause.** Nothing in the data leads from such a child to its change.

**Fix.** A depot finds the parents in the commits that created the key, and takes the losing split back.

A van lacks those commits, and cannot tell this conflict from two drawn lots. So merging does not count its resolution, as with one by Larch 0.2, and names it on every side. That makes the van refuse a second try.
A van's commit that resolves rival new records now names rule 18, and a depot searches the index for each such key's writers. It does not search a bulk load for pieces.

| Other options | Why not |
|---|---|
| A van refuses all conflicts between new records | Two crews that draw one number are ordinary, and splits of 0.4 will soon be rare |
| A van searches its data for the parents | It would read every key |
| An upgraded depot gives each such child a lineage | Depots would make commits of their own during an upgrade, and a van could still resolve first |

**Test.** `choosing_between_pieces_with_one_number_takes_the_other_split_back` and the test after it, in `crates/larchdb/tests/land/old_splits_lose_no_land.rs`.
