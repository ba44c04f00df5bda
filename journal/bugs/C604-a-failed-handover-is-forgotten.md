# C604. A failed handover is reported only once (open)

**Found by** the review of the fixes to waits and handovers.

**Cause.** `take_unfinished_handover` clears the record before the sync

**Fix.** None has been tried

**Test.** `checks/open_bugs/a-failed-handover-is-forgotten.sh`.
