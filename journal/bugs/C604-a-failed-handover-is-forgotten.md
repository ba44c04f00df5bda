# C604. A failed handover was reported only once

**Found by** the review of the fixes to waits and handovers.

**How it showed.** The heir was paused when a retiring depot stopped. It was served and stopped again, and exited with 0 with work that only it had.

**Cause.** The record of the handover was cleared before the sync.

**Fix.** A handover is owed until a depot confirms all that this one holds while nothing serves it.

**Test.** `a_handover_is_owed_until_it_succeeds`

**Cost.** Each stop fails while no heir is in reach, until they are revoked or the depot says that it stays. One table replaces another.

**Since replaced.** A server no longer repeats a sync as it stops. [C445](C445-retiring-a-served-depot-loses-work-that-came-after-its-sync.md) has the rule and its test.
