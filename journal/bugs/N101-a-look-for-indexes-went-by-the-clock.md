# N101. A look for indexes went by the real clock, and could hang a server with its disk

**Found by** `a_seed_replays_exactly`, which failed now and then, and more often on a busy machine.

**Cause.** Every 2 s a server asks, without blocking, whether it has indexes. It started a job if it could not tell. It cannot tell when the store is due to look at its directory, which goes by the real clock.
So a seed that ran for over half a real second sometimes had one more job, and all its later delays differed.

**How it was traced.** Traces differed only in their times. Printing the name of each job showed the extra one at once. Reading the recent changes had shown nothing, since the cause was older than the first failure.

**The first fix was too small.** It only skipped such a look. Then `test_an_early_request_is_answered` failed in one run of two. Even a session that does not wait writes to a mapped file, which blocks on a hung disk.
The look ran in the server's main task, beside the one that tests the disk. So if it came in the first half second of a hang, the server never noticed. That may also be what hung one run of `hung-disk`.

**Fix.** The view says whether there are indexes, so the look touches no disk. A health check also counts as a job, so that a van tests its disk when one is slow.
