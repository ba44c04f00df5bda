# T301. A write-off lost a revoked van's honest work

**Found by** `turmoil-of-depots`, in about one run in five. A van was revoked, an operator wrote off its commits, and the van got a new key. Its saves left its branch with no tag, and `status` said that all were in mainline.

**Cause.** The first fix of T443 took every write-off of a revoked key's commit for a verdict that it was a thief's. But an operator also writes off a commit that is missing, or that only holds others up

**Fix.** Larch no longer guesses. The new key adopts the commit, as in 0.3, and review holds it until an operator accepts or rejects it. A fleet whose review is off merges it, as 0.3 did. The cost is that the crew's later work waits for that decision

**Test.** `a_written_off_commit_that_a_new_key_brings_back_waits_for_the_operator`. The turmoil is unchanged.
