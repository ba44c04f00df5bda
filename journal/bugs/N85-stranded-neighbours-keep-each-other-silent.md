# N85. Two linked vans did not report a mainline that their depot had lost

**Found by** the simulator, before deadlines were released.

**Cause.** A van speaks up once all its ways home have lacked its mainline for a minute. Each van passed the depot over in its turn,
and its neighbour then counted as a way home that lacked nothing.

**Fix.** A van that is linked to a depot judges by depots alone.

**Test.** `vans_that_are_linked_to_each_other_still_report_a_mainline_that_their_depot_lost`, in the simulator.
