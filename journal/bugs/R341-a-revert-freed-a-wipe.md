# R341. Reverting the edits beneath a wipe freed the wipe

**Found by** the review model, in seed 1353.

**How it showed.** A crew deleted records, and then reverted its earlier edits to them. The deletions merged with no review.

**Cause.** A key counted by its last waiting write. That was the revert, which changed nothing and passed for an overwrite.

**Fix.** It counts by the last write that changes it.

**Test.** `reverting_the_edits_beneath_a_wipe_does_not_free_it`
