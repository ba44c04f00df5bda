# S546. A revert left most of what its crew had committed

**Found by** the review of the fixes, with a script on real processes. No release has this bug.

**How it showed.** A crew imported 300 rows, corrected one and committed. A revert took back only the correction.

**Cause.** The first fix of R201 silently committed before a save that replaced another.

**Fix.** That commit is gone, and saves make one commit.

**Test.** `the_id_that_commit_gives_stands_for_all_of_its_saves`
