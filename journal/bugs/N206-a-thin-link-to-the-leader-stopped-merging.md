# N206. A depot with a thin link to its leader merged nothing

**Found by** the review of the night.

**Cause.** Any pull from the leader, and any growth of its mainline, renewed the wait.

**Fix.** A depot takes a step of its own once one commit has waited 40 s in all while the depot was behind and idle. That forks the chain of deltas, as a split does, so its vans pay for rejoining.

**Test.** `a_depot_with_a_thin_link_to_its_leader_merges_for_its_vans`
