# N88. A depot compared ledgers twice before it rejoined

**Found by** the simulator's `depots_do_not_wait_for_each_other_after_a_split`, which is also its test.

**How it showed.** On a link of 600 ms, a follower had every commit a second after a split ended, and still had not merged them four seconds later.

**Cause.** It merges a few commits only on the leader's plan. The leader moved on while their ledgers were being compared, so they were compared again.

**Fix.** If a depot has just as many commits as ours and those that it had merged apart, those are merged at once.
