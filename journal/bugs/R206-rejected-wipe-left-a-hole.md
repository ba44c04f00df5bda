# R206. A rejected wipe left a hole where a parcel was split

**Found by** a review of merging, with a script on real processes.

**How it showed.** After `reject`, mainline had neither the parent nor its children.

**Cause.** `reject` spared the parent's deletion, though the wipe had deleted the children.

**Fix.** It spares that only if a child stands. Otherwise it withdraws the lineage too (`review/wholes.rs`).

**Test.** `a_rejected_wipe_leaves_no_hole_where_a_parcel_was_split`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
