# N202. A commit that needed damaged history stopped all merging

**Found by** the review of storage.

**Cause.** Any error in one key failed the whole step, and the next step had the same commits.

**Fix.** As for N201. A server tries such a commit again at doubling intervals, up to about a minute.

**Test.** `one_commit_holds_up_no_other`
