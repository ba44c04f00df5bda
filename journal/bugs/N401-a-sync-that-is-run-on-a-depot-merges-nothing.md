# N401. A sync that is run on a depot merges nothing

**Found by** the review of the core.

**How it showed.** `sync` on a depot that was not served exited with 0, and its `main` kept the old value.

**Cause.** Only a server, `integrate` or a bundle merged. A sync left what it had fetched in the inbox.

**Fix.** With no server, the sync merges before it ends, by the peer's steps where it can. A van then takes the result.

**Test.** `a_sync_merges_on_a_depot_that_is_not_served`

**Cost.** Such a sync takes as long as the merge, and with a van one more round.
