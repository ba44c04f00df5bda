# N215. A sync with a busy depot listed all of the van's kept commits

**Found by** the review of the night.

**Cause.** It offered them whenever the two were not level.

**Fix.** It offers them only if the depot seems to lack some, seeks some, or has not merged the van's work.

**Test.** `a_sync_with_a_busy_depot_lists_none_of_the_vans_past`
