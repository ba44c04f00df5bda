# R525. Reverting a typo let in a wipe that its crew had repaired

**Found by** the review of the fixes to review.

**Cause.** A depot's revert cancels all of a commit's put-backs, and the repair shared the typo's commit. No release has this bug.

**Fix.** A revert is refused if it would bring back any unchosen edit that review might have held, and that merged in one step with its undoing.

**Test.** `reverting_a_repair_lets_no_wipe_in`, `reverting_a_repair_lets_in_nothing_that_review_would_have_held`
