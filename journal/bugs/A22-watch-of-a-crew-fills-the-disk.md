# A22. An idle watch of another crew filled the disk

**Found by** an audit.

**How it showed.** `watch crew/van-2` wrote 55 MB a second.

**Cause.** It read the branch every 5 ms, and each reading rebuilt that version and stored its nodes.

**Fix.** A watch reads again only when the store has had a commit. That a reading stores nodes at all is D15.

**Tests.** `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`.

**Cost.** None.
