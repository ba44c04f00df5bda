# T40. A restored depot merges a revoked van's commit before it is served

**Fixed.** Found by an audit of restores. e7d3cb9 has it too.

**How it showed.** A backup held a van's commit that waited for a lost one. The van was revoked, and the depot restored on the same disk. `integrate --write-off`, run before `serve`, merged the commit.

**Cause.** The record of revocations was read before any peer was judged, and not before a commit was.

**Fix.** The one check that every merge passes reads the record too, until the replica has taken it in.

**What it costs.** A depot that is not being served reads one small file for each merge. `status` calls the commit barred only once the depot has been served, or has synced.

**Test.** `nor_does_it_merge_the_thiefs_commit_before_it_is_served` in `a_restored_depot_forgets_no_revocation.rs`, which fails without the fix.
