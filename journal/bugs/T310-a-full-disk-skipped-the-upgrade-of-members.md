# T310. A full disk skipped the upgrade of members

**Found by** a review of the operator's tools, from reading the code.

**How it showed.** It was not seen on real processes. A 0.1 depot's old revocations would never have come to cover their names.

**Cause.** If the opening had no room for that step, the first write set the mark that says it is done.

**Fix.** Only the upgrade sets that mark on a depot, so the next opening tries again.

**Test.** `an_upgrade_that_had_no_room_is_still_due_after_a_write`.
