# N528. `revert` and `accept` did their work, but failed for another commit that could not merge

**Found by** the review of the fixes to review.

**Cause.** They ended with `integrate`, which reports such a commit. No release has this bug.

**Fix.** They merge the rest. `accept` fails only for a commit that it named.

**Test.** `when_it_needs_something_that_is_damaged`
