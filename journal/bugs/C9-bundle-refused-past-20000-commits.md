# C9. Past 20,000 commits a depot refused a van's bundle

**Found by** an earlier review.

**How it showed.** The depot had every commit, but had merged them in another order, and exited with 4.

**Cause.** A large ledger went as a difference from the first commit's own, which the recipient had to have kept.

**Fix.** A bundle for an unknown recipient always carries that ledger whole. The recipient rebuilds it from the nodes of its own, so
that a depot does not keep a copy for each bundle.

**Test.** `a_depot_that_never_had_a_vans_mainline_takes_its_day_at_any_age`, in
`crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.

**Cost.** Such a bundle grows by over 32 bytes for each commit in the fleet's history, and is read in proportion. Replies do not.

**What failed.** Rebuilding the ledger from the bundle's trail was considered and not built. It fails at a restored depot, and at a van
that is far behind.
