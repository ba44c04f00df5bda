# D2100. A read-only volume dropped a purge

**Found by** an independent test.

**How it showed.** A depot whose volume had turned read-only went on giving out a purged photo.

**Cause.** The file was removed before the purge was stored, and a failure of the first undid the second.

**Fix.** The purge is always stored first, with its file listed for removal. That list already served for a volume that is away, so there is now one route.

**Test.** `a_purge_holds_although_its_file_cannot_be_removed`.
