# C2091. A van with under 64 MiB free took no copy

**Found by** an independent test.

**How it showed.** One short save of the office was not copied, and a restore lost it.

**Cause.** Copies come 64 at a time, each measured against the same room, so a van with less room asked for none.

**Fix.** With less room they come one at a time.

**Test.** `a_van_with_little_room_takes_a_copy_that_fits`.
