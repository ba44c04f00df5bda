# R209. A rejected revert still brought deleted keys back

**Found by** a review of merging, with a script on real processes.

**How it showed.** After `reject`, the keys whose deletion the crew had reverted were in mainline.

**Cause.** They counted as new keys, which `reject` spares.

**Fix.** A withdrawal never counts as a new key.

**Test.** `a_revert_of_deletions_counts_and_is_rejected_whole`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
