# C662. A reply made a van forget a purge

**Found by** a review of the operator's tools on the real programs. The purging depot was lost, and no depot ever named its purge.

**Cause.** A van took any reply that listed a keeper as the depot's answer to the purge, even a reply to a bundle from before it.

**Fix.** A depot's bundle says which of those purges it has heard of, in a new field. A van forgets only those.

**Test.** `a_reply_from_a_depot_that_has_not_heard_of_a_purge_does_not_end_it`
