# R2801. A new depot let a refill through

**Found by** an independent test of review.

**How it showed.** An operator reverted a wipe, and a depot was then cloned. A crew that had not heard entered the 40 records anew. The new depot merged them all, where the limit was 25.

**Cause.** A table listed the reverts that had restored records. A depot filled it as it merged, from each revert's commit, and a clone gets its mainline before those commits. An upgrade and a salvage left the table empty too.

**Fix.** The table is gone. Review finds the reverts in the ledger, through the index of commits that have a purpose.

**Cost.** That search, once for each review in which some crew's day could pass a limit. An ordinary day still reads only summaries.

**Test.** `they_do_on_a_depot_that_was_cloned_after_the_revert` in `crates/larchdb/tests/review/a_refill_counts_as_overwrites.rs`.
