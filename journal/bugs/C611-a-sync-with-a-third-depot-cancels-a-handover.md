# C611. A sync with a third depot cancels a handover (open)

**Found by** the review of the fixes to N600 and N601.

**Cause.** Any `sync --except-local` between depots clears the record, whoever the heir is

**Fix.** None has been tried

**Test.** `checks/open_bugs/another-sync-cancels-a-handover.sh`.
