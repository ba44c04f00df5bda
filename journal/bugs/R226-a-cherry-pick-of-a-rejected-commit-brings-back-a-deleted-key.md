# R226. A cherry-pick of a rejected commit brings back a deleted key

**Found by** the review of merging.

**Cause.** The pick repeated every write of the commit, though the good ones had merged. One of those undid a later deletion.

**Fix.** It repeats only what a rejection withdrew. A van that lacks the rejection goes ahead only if mainline lacks just as many of the writes as were rejected. A pick of a crew's merged commit now reads the ledger since that commit.

**Test.** `a_pick_of_a_rejected_commit_repeats_only_what_was_rejected`
