# C2382, C2384. A commit that the depot had written off counted as held

**Found by** an independent test of the inventory.

**How it showed.** A van that carried the last copy of such a commit was told that it could be wiped. So was a depot that retired by bundles. The commit would have merged on arrival.

**Cause.** A receipt took a write-off for the end of the commit. A depot's reply was taken to have all of the ledger that it starts from, though that was only the ledger of a later commit.

**Fix.** A written-off commit counts as absent unless it is barred too. A reply names whatever it lacks of that ledger, and the next round carries it.

**Test.** `a_commit_that_the_depot_has_written_off_still_keeps_its_last_holder`.
