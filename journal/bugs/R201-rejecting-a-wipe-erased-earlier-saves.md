# R201. Rejecting a wipe erased the day's earlier saves

**Found by** a review of merging, with a script on real processes.

**How it showed.** A crew edited records and then wiped the district. After `reject`, the edits were in no history.

**Cause.** The edits and the wipe folded into one commit, which has only each key's last state.

**Fix.** A branch commits its saves before one that would replace some of them (`replica/folding.rs`). [Two gaps](../taking-back-what-was-meant.md#what-remains) remain.

**Test.** `a_rejected_wipe_leaves_the_days_earlier_edits_and_new_keys`, in `crates/larchdb/tests/a_decision_takes_back_just_what_was_meant.rs`.
