# S545. Reverting a new edition deleted every record

**Found by** the review of the fixes, with a script on real processes. No release has this bug.

**How it showed.** A crew cleared 3,000 records, imported them afresh and committed. A revert of that commit left none.

**Cause.** The first fix of R201 silently committed before a save that replaced another.

**Fix.** That commit is gone, and saves make one commit.

**Test.** `the_id_that_commit_gives_stands_for_all_of_its_saves`
