# A sync ended without the copies for its last step

**Found by** the simulator (`--custody`, seed 88), once a change to routes had shifted its timing. No data was lost.

**Cause.** A one-off sync took its second copies of the depots' commits, and then asked the depot which of the van's commits were stuck. Mainline goes on arriving during a sync.
A step that came during that question left the van with commits of which it had asked for no copy, until its next sync.

**Fix.** The copies are taken last. A step that arrives while they are being fetched still waits for the next sync.

**Test.** `no_copy_is_lost_when_small_stores_cross_the_limits_of_retention`, whose seeds meet the race only by chance.
