# D2098. A clone knew no purge (also D2099)

**Found by** an independent test.

**How it showed.** A depot that was cloned after a purge took the photo back from a van that had been away, and gave it out. If the older depot was then lost and revoked, the vans forgot the purge too.

**Cause.** Only a `sync` of a finished replica, and `serve`, compared purges.

**Fix.** Every one-off link compares purges beside its errand. A clone compares them again last of all, and fails if it cannot. A depot that may be a trial copy passes none on, except in a `sync`.

**Cost.** One more question and answer, of about 150 bytes by their encoding, on a one-off link if either end has met an attachment. It adds no round trip to a sync.

**Test.** `a_clone_has_its_sources_purges` and `a_link_that_is_no_sync_passes_purges_on`.
