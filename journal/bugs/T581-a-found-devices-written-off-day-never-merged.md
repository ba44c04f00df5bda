# T581. A found device's written-off day never merged

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** Its syncs succeeded, the depot named nothing, and `accept` refused.

**Cause.** Any write-off was taken for a verdict on the commit, as in T301.

**Fix.** That of T301: the commit is held until an operator decides, and `sync` says so.

**Test.** `a_written_off_commit_that_a_new_key_brings_back_waits_for_the_operator`.
