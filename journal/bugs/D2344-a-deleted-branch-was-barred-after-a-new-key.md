# D2344. A deleted branch's work was barred after a new key

**Found by** an independent test.

**How it showed.** A van took a new key, and then merged a deleted branch's commit, as `branch -d` had advised. The depot barred it, and all later work waited.

**Cause.** The new key adopted only the commits that a branch, a tag or the inbox named.

**Fix.** It adopts those of deleted branches too.

**Test.** `a_new_key_answers_for_a_deleted_branchs_work`.
