# R2980. A revert made a crew's earlier new keys count as overwrites

**Found by** an independent test of the fix of [R2802](R2802-a-refill-in-two-bundles-passed-review.md). No release has it.

**How it showed.** A crew added 40 records, another wiped them, and the office reverted that. The first crew's next correction was held as 41 overwrites.

**Cause.** That fix counted a merged commit as a refill if it had not seen the revert. The commit that first added the records had not either.

**Fix.** A commit that the revert had seen is no refill.

**Test.** `the_commit_that_first_added_the_records_is_no_refill` in `crates/larchdb/tests/review/a_refill_counts_as_overwrites.rs`.
