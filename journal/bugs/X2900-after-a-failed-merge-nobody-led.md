# X2900. After a merge had failed on every depot, nobody led

**Found by** an independent test, on three depots that lacked the room for one large commit.

**How it showed.** After 30 s of quiet, another crew's saves took 8 to 28 s to merge, in place of one.

**Cause.** A depot tells the others of each merge as it begins, and they counted those commits as its own from then on. It never told them that the merge had failed. So each depot took the others to be further on, and waited for them.
It also told of later merges only if they left more commits than the failed one would have.

**Fix.** The count is part of the depot's bearing, which is told whenever it changes. Merges are told by their order, and a new try replaces the failed one.

**Test.** `a_merge_that_failed_takes_nobodys_lead_and_its_next_try_is_told`.
