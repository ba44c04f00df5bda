# A215. Python began to copy an attachment that was over the limit

**Found by** the review of guards.

**Cause.** It never looked at the file's size.

**Fix.** It does so first, for a file on disk.

**Test.** `test_a_file_over_the_limit_is_refused_unread`
