# N205. 192 refused commits blocked their carrier's own work

**Found by** the review of the night.

**Cause.** A pull that failed kept its place while it retried.

**Fix.** Retries have places of their own, and hold none while they pause.

**Test.** `refused_commits_leave_places_for_their_carriers_own`
