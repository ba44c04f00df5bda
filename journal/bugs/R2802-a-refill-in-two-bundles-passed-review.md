# R2802. A refill in two bundles passed review

**Found by** an independent test of review.

**How it showed.** A crew entered 40 records anew over a reverted wipe, and sent them in two bundles on one day. All merged, where the limit was 25.

**Cause.** A crew's running totals skipped commits that only added keys. Only waiting commits were compared with the reverts that they had missed.

**Fix.** The totals include every commit, and a merged commit is counted as a waiting one is.

**Cost.** A step that merges only new keys of a crew now writes that crew's totals, as any other step did.

**Test.** `the_parts_of_a_refill_count_together_and_with_the_days_other_edits` in `crates/larchdb/tests/review/a_refill_counts_as_overwrites.rs`.
