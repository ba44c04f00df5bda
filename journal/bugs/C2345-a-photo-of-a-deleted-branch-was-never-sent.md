# C2345. A photo on a deleted branch was never sent after its merge

**Found by** an independent test.

**How it showed.** The branch was merged by its id after 35 days. The key arrived, and the file never did.

**Cause.** A file that nothing had named for 30 days counted as fetched, and fetched files were never offered.

**Fix.** No file is given up while a deleted branch's commits are kept. One that was given up is offered once a commit names it.

**Test.** `a_file_of_a_deleted_branch_is_sent_when_that_is_merged_a_month_later`.
