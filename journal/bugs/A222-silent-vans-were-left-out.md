# A222. Silent vans with held or owed work were not listed as silent

**Found by** the review of the status page.

**Cause.** A van had one standing, and work that merged tonight counted as a call.

**Fix.** Silence is noted beside the standing. Work that a van offered at its last call says nothing of tonight.

**Test.** `a_van_whose_earlier_work_waits_or_merges_is_still_silent`
