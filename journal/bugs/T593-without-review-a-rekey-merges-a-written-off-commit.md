# T593. Without review, a new key merges a thief's written-off commit (open)

**Found by** the review of T301's fix.

**Cause.** That fix holds such a commit for review, and a fleet whose review is off holds nothing. 0.3 merged it too

**Fix.** Keeping it out in every fleet lost honest work (T301). The ledger would have to say whether a commit was written off as lost or as false

**Test.** `checks/open_bugs/a-rekey-merges-a-thiefs-commit-without-review.sh`.
