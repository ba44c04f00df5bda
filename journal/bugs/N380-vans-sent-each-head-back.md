# N380. A bad night of small steps cost a van over 1.5 direct deltas

**Found by** `bad_nights_are_weighed`, when a change of a few bytes moved its timing.

**Cause.** Neighbours sent each other every signed head, even one that the other had just sent.

**Fix.** They name it, as a van does to its depot. A van's greeting no longer lists the rules of merging, which only depots need.

**Test.** `the_fleet_converges_and_no_night_costs_much_over_one_direct_delta`, unchanged.
