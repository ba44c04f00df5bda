# R201. Rejecting a wipe erased the day's earlier saves

**Found by** a review of merging, with a script on real processes.

**How it showed.** A crew edited records and then wiped the district. After `reject`, the edits were in no history.

**Cause.** The edits and the wipe folded into one commit, which has only each key's last state.

**Fix.** Sealing gives the replaced saves a commit of their own, from the log of moves (`replica/unfolding.rs`). A van of 0.3 [still folds](../taking-back-what-was-meant.md#what-remains).

**Test.** `a_rejected_wipe_leaves_the_days_earlier_edits_and_new_keys` and the two tests of slips that are made `key_by_key`, in `crates/larchdb/tests/a_decision_takes_back_just_what_was_meant.rs`.
