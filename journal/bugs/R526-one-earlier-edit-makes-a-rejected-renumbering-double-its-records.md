# R526. One earlier edit makes a rejected renumbering double its records

**Found by** the review of the fixes to review.

**Cause.** The branch committed between the copies and the deletions, and `reject` looked for a move in one commit.

**Fix.** It looks in all the commits that it covers, and in the first one's parent. Copies in that parent have merged by then, so a revert is stored along with the rejection. Copies that an operator accepted, or that the van had seen merge, stay.

**Test.** `a_renumbering_in_several_commits_or_of_a_few_records_doubles_none`
