# T593. Without review, a new key merges a thief's written-off commit (partly open)

**Found by** the review of T301's fix.

**Cause.** That fix holds such a commit for review, and a fleet whose review is off held nothing. 0.3 merged it too.

**Fix.** A write-off of barred commits that nothing waits for can only be meant to keep them out. Its message now says so, and they are held under any policy.

**What remains.** If other work waited for the commit, the write-off may have been meant only to free that. `turmoil-of-depots` does so with honest commits, and requires them to merge with no further decision.
Its commands are then the very ones that a thief's commit would get, so no rule can keep one out and let the other in. `integrate --write-off` says how to hold the member.

**Test.** `a_written_off_commit_that_a_new_key_brings_back_waits_for_the_operator`. `checks/open_bugs/a-rekey-merges-a-thiefs-commit-without-review.sh` shows the rest.
