# R526. One earlier edit makes a rejected renumbering double its records

**Found by** the review of the fixes to review.

**Cause.** The branch committed between the copies and the deletions, and `reject` looked for a move in one commit.

**Fix.** Saves make one commit. The copy of the one edited record is not recognised, so its commit is [named](R219-rejected-renumbering-doubled-records.md).

**Test.** `a_renumbering_in_several_commits_has_its_copies_named`
