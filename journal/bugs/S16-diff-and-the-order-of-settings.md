# S16. `diff` listed mainline's work as a branch's, and a later setting could lose

**Found by** an earlier review.

**How it showed.** On a local branch, `diff` showed later mainline work as deletions and changes. A depot that had missed changes of `--merge-fields` made one that lost to them.

**Cause.** `diff` compared with the newest mainline. A setting's edition was a count of the changes that its depot knew.

**Fix.** `diff` compares with the branch's own mainline, plus those of its commits that have been merged since. An edition is at least the time at which it was made.

**Test.** In `a_branch_has_all_its_own_work.rs`: `diff_lists_only_the_work_that_mainline_lacks` and `the_later_choice_of_merging_by_field_wins`.

**Cost.** Between depots that have not heard of each other's choice, their clocks decide.
