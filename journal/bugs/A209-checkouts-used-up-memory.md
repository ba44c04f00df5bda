# A209. Checkouts and searches used up a server's memory

**Found by** the review of guards.

**Cause.** A checkout took no turn, and each search kept up to 32,768 values ahead of its reader.

**Fix.** Two working copies are made at once, and the rest wait. Two searches look far ahead, and the rest keep no values.

**Test.** `checkouts_that_come_at_once_hold_bounded_memory`
