# N610. A second wait makes the first succeed without the latest saves (open)

**Found by** the review of the fixes to N600 and N601.

**Cause.** `close_wait` starts its count of overtaken receipts again for each ticket, and so forgets that an earlier one gave up

**Fix.** None has been tried. It should remember the highest ticket that gave up

**Test.** `checks/open_bugs/a-second-wait-erases-the-firsts-failure.sh`.
