# S216. Undo refused a split that never left the van

**Found by** following the manual.

**How it showed.** A check-in with a split could not be undone once it was in a commit, and the `revert` that was advised took the commit's other saves too.

**Cause.** A put-back of the lineage would not conflict with a split of one of the pieces elsewhere, and no van can be sure that its commit has not left it.

**Fix.** `undo` puts the records back, and notes the change in the lineage as `revert` does. So it needs no proof that the commit stayed at home. The price is a conflict with a rival split of that parcel, as after a revert.

**Test.** `undone_splits_and_joins_lose_no_land_though_others_have_built_on_them`, in `crates/larchdb/tests/land/splits_and_joins_lose_no_land.rs`.
