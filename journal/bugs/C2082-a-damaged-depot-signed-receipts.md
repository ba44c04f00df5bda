# C2082. A depot signed a receipt for a value that it knew to be damaged

**Found by** an independent test.

**How it showed.** `verify` had found a bad sector on the only depot. A van with the only sound copy was told that it could be wiped.

**Cause.** A receipt went by records. What `verify` found was not kept, and the server's first scrub was a minute away.

**Fix.** A search that finds damage stores that fact. Before the depot signs, it mends from the asker. If damage remains the receipt says so, and the wait exits with 11.

**Test.** `a_damaged_depot_mends_from_the_asker_or_says_that_it_cannot`.
