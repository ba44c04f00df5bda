# R2801. A new depot lets a refill through

**Found by** an independent test of review.

**How it showed.** An operator reverted a wipe, and a depot was then cloned. A crew that had not heard entered the 40 records anew. The new depot merged them all, where the limit was 25.

**Cause.** From reading: the table of reverts that restored records is filled only as a depot merges, and not by a clone or an upgrade.

**Open.** No fix has been tried.

**Test.** [A script](../../checks/open_bugs/a-new-depot-lets-a-refill-through.py) that is expected to fail.
