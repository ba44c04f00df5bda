# S15. Another crew's branch left out what it had merged from a local branch

**Found by** an earlier review.

**How it showed.** `crew/van-1` on a neighbour gave the old value, and merging it brought nothing.

**Cause.** Commits were chosen by the branch that they were made on, and a merge makes no commit.

**Fix.** They are chosen by author. Only commits that are bound for mainline are looked at.

**Test.** In `a_branch_has_all_its_own_work.rs`: `a_crews_branch_has_what_it_merged_from_a_local_one`. The model's `adopt` expects the same.

**Cost.** None.
