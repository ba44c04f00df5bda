# C603. A round of bundles leaves a late revocation behind (open)

**Found by** the review of the fixes to waits and handovers.

**Cause.** `left_after_reply` compares commits, attachments and purges, but not members or policies

**Fix.** None has been tried

**Test.** `checks/open_bugs/a-round-of-bundles-leaves-a-revocation-behind.sh`.
