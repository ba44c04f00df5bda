# N2961. A van downloaded a fork while its own chain was on offer

**Found by** the simulator's bad nights, when other changes had shifted the timing of seed 2.

**How it showed.** Two depots were cut off from each other. A van's night cost 1.94 times a direct delta, where the limit is 1.5.

**Cause.** A van follows a forked chain only if that has three times the edits of its own. It counted only the steps that it had applied: 250 edits, against the fork's 750. A neighbour had already announced 500 more, so the van downloaded both chains.

**Fix.** Its own chain also counts the steps that its peers have announced beyond its mainline.

**Test.** `the_fleet_converges_and_no_night_costs_much_over_one_direct_delta`, unchanged. That seed's worst night now costs 1.49, so it has little to spare.
