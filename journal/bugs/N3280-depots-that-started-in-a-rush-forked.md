# N3280. Depots that started in the night's rush forked the chain

**Found by** a night of 800 vans and 20,000 devices, in which we had started the depots too late by mistake. They began to listen 1.5 s after the members began to dial.

**How it showed.** Two of eight depots had no link to another until 5 and 6 s. Each merged by itself, and then waited 30 s for the others to take its commits. It reached them in one step, which no other depot had.
Vans that moved to those two ran on one link of their three. The 99th percentile was over 380 s, and three vans had not finished at 450.

**Cause.** A depot that starts waited 3 s for another depot, and their handshakes were queued among 2,600 others.

**Fix.** It goes on waiting for as long as a crowd of new links keeps coming, up to the 20 s that it would wait for its leader.

**Cost.** If the other depots really are down, a depot that restarts in a crowd merges up to 17 s later.

**Test.** `a_depot_that_starts_in_a_crowd_waits_a_while_for_the_other_depots`.
