# V2127. A depot asked once for a ledger, and then waited

**Found by** a fault test, and traced by an independent test.

**How it showed.** One depot merged a device's correction cleanly. Its linked peer waited ten minutes, and then made a footing that put the key in conflict everywhere.

**Cause.** A depot's answer that it lacked the ledger stood for good, although a van had since brought it back.

**Fix.** While any commit waits for its ledger, every depot is asked again: every five seconds on a link, at each one-off sync, and in each bundle.

**Test.** `a_depot_that_lacked_a_ledger_is_asked_again`.
