# N101. A look for indexes made the simulator depend on the real clock

**Found by** `a_seed_replays_exactly`, which failed now and then, and more often on a busy machine. No user could have seen it.

**Cause.** Every 2 s a server asks, without blocking, whether it has indexes. It started a job if it could not tell. It cannot tell when the store is due to look at its directory, which goes by the real clock.
So a seed that ran for over half a real second sometimes had one more job, and all its later delays differed.

**How it was traced.** Traces differed only in their times. Printing the name of each job showed the extra one at once. Reading the recent changes had shown nothing, since the cause was older than the first failure.

**Fix.** If it cannot tell, it waits for the next look. A search never depends on that task.
