# R208. A reverted value stood when an earlier revert was rejected

**Found by** a review of merging, with a script on real processes.

**How it showed.** An operator reverted a commit, and one of its values returned once the depots met.

**Cause.** The revert skipped keys that a crew had reverted already, and another depot had rejected that crew's revert.

**Fix.** A revert marks every write of its target (`history/withdrawing.rs`).

**Test.** `a_reverted_value_stays_out_when_an_earlier_revert_of_it_is_rejected`, in `crates/larchdb/tests/review/a_decision_takes_back_just_what_was_meant.rs`.
