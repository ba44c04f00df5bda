# S19. Work that repeated a reverted commit within a second was lost

**Found by** an audit.

**How it showed.** A local branch was made, edited, merged and reverted, and the same was done again at once. The second merge brought nothing.

**Cause.** The same change, base, branch, life and second gave the same id, so the new commit was the withdrawn one.

**Fix.** A commit whose id the replica knows already is dated a second later.

**Test.** In `a_branch_has_all_its_own_work.rs`: `work_that_repeats_a_reverted_commit_at_once_is_a_new_commit`.

**Cost.** Two lookups for each commit.
