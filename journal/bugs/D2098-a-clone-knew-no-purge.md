# D2098. A clone knew no purge (also D2099)

**Found by** an independent test.

**How it showed.** A depot that was cloned after a purge took the photo back from a van that had been away, and gave it out. If the older depot was then lost and revoked, the vans forgot the purge too.

**Cause.** Only a `sync` of a finished replica, and `serve`, compared purges.

**Fix.** A clone compares purges last of all, and fails if it cannot. A link that only reads compares them beside its errand.

**Cost.** One more question and answer, of about 150 bytes by their encoding, on such links, if either end has met an attachment.

**Test.** `a_clone_has_its_sources_purges` and `a_link_that_is_no_sync_passes_purges_on`.
