# N208. A sync with a busy van succeeded and brought nothing

**Found by** the review of the night.

**Cause.** The announced head was given up as soon as a newer one was borrowed, and the sync took that for its end.

**Fix.** It is given up only once the newer one has arrived.

**Test.** `a_sync_with_a_busy_van_brings_its_mainline`
