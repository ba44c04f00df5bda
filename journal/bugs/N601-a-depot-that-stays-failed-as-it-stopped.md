# N601. A depot that was staying failed as it stopped

**Found by** the review of the fixes to waits and handovers.

**Cause.** `sync --except-local` left an earlier sync's record of a handover

**Fix.** It clears that record

**Test.** `test_a_depot_that_stays_stops_cleanly.py`.

**Since replaced.** A server no longer repeats a sync as it stops. [C445](C445-retiring-a-served-depot-loses-work-that-came-after-its-sync.md) has the rule and its test.
