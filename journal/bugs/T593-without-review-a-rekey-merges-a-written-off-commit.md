# T593. Without review, a new key merges a thief's written-off commit

**Found by** the review of T301's fix.

**Cause.** That fix holds such a commit for review, and a fleet whose review is off held nothing. 0.3 merged it too.

**Fix.** Such a commit is held under any policy. A first fix guessed what the write-off meant from whether other work waited for it, and let a thief's commit in when some did.
The operator of the turmoils now accepts the commits that it wrote off itself.

**Test.** `a_written_off_commit_that_a_new_key_brings_back_waits_for_the_operator`.
