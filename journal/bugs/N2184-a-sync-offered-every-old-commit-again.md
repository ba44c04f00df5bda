# N2184. A sync offered every old commit again

**Found by** an independent test of 0.4.0.

**How it showed.** A van that carried a held commit paid 411 KB for each idle sync, after 6,000 merged commits.

**Cause.** Any unmerged commit made it offer all its merged ones, in case the depot had lost some.

**Fix.** It does not if the depot has its mainline and seeks nothing. A depot on the other side of a split is still offered them all.

**Test.** `a_van_that_carries_a_held_commit_does_not_offer_its_merged_ones_again`.
