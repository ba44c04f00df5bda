# C33. "Small" copies fill a van's disk

**Open.** Found by a tester of the fixes. The fix of C30 caused it.

**How it shows.** A van with a fifth of its store free lacks its copies of 20 commits, each one edit of 1 MB. It asks for all by bundle, the reply does not fit, and
`bundle apply` exits with 9 in every round. The van gets no mainline that way. Nothing is lost.

**Cause.** `copies_with_room` judges a commit by its count of edits, which is all that a ledger gives. It bounds neither bytes nor their sum.

**Why C30's fix stays.** Without it such a van takes no second copy at all, and a restore of a lone depot then loses work.

**The fix left to try.** Send a budget of bytes with the request, and apply mainline even if the copies do not fit.

**Test.** `checks/open_bugs/small-copies-fill-a-vans-disk.sh` is expected to fail.
