# R525. Reverting a typo let in a wipe that its crew had repaired

**Found by** the review of the fixes to review.

**Cause.** A depot's revert cancels all of a commit's put-backs, and the repair shared the typo's commit. No release has this bug.

**Fix.** A revert is refused if it would bring back more of that crew's own unchosen deletions than the policy allows. Fewer, and overwrites, still come back, as the reference says. The model's `is_choice` excuses this case, and has yet to be tightened.

**Test.** `reverting_a_repair_lets_no_wipe_in`
