# H574. A depot called itself a device at an old date

**Found by** a review of the clients, with a script on real processes.

**How it showed.** A request for conflicts with a range and `since` was refused, once that mainline had been dropped.

**Cause.** A part of a mainline that the depot had made again was taken for a device's slice.

**Fix.** The check asks for the replica's role.

**Test.** `a_range_of_a_dropped_mainline_gives_its_conflicts_by_date`.
