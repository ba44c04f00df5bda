# M2117. A write-off hid a merged crew's earlier edit

**Found by** a reading of the code, and then an independent test.

**How it showed.** A van had merged two commits of another crew. The later one was written off, and the earlier one's edit left the branch too.

**Cause.** The branch reached the earlier commit only by way of the later, and kept such commits only if they were its own.

**Fix.** It keeps every one that is still on its way to mainline, whoever made it.

**Test.** `a_write_off_takes_no_earlier_commit_of_a_crew_whose_branch_was_merged`.
