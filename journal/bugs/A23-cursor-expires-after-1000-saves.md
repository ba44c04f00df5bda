# A23. A cursor expired after 1,000 further saves

**Found by** an audit.

**How it showed.** `watch --since` exited with 12, though no collection had run. So did the manual's remedy, if 1,000 saves landed
during its scan.

**Cause.** The log of moves keeps 1,000, and nothing else named those versions.

**Fix.** After every 500 moves the log's versions are copied into one record. A collection drops those records first.

**Tests.** `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`.

**Cost.** Every 500th save writes about 3,000 more roots. A backup holds the versions since the last collection, where it held 1,000.

**What failed.** A record for each save would make a collection on a full disk remove millions of records before it could free
anything.
