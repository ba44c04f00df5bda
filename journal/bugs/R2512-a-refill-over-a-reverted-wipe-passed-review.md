# R2512. Records that were entered anew over a reverted wipe passed review

**Found by** `python -m checks.taking_back`, in 3 of 4,000 stories, such as seed 200181.

**How it showed.** A crew's wipe had merged, and an operator reverted it. The crew had not heard, and entered the records anew. Each replaced a record that had just come back, and all of them merged although they passed the limit on edits.

**Cause.** Review goes by the states that the crew saw, and to the crew those keys were new.

**Fix.** A depot notes each operator's revert that brings records back. If a waiting commit had not seen one, its new keys there count as overwrites. The reverts are read only for a day whose new keys could pass a limit.

**The limit.** A refill that merges before the revert is not counted, and its values stay.

**Test.** `records_that_are_entered_anew_count_as_overwrites_once_their_wipe_is_reverted` in `crates/larchdb/tests/review/a_refill_counts_as_overwrites.rs`.
