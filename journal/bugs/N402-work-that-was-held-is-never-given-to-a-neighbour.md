# N402. Work that was held is never given to a neighbour

**Found by** the review of the core.

**How it showed.** A van heard that its commit was held, and that depot was lost. It then reached another through a neighbour, and never sent the commit.

**Cause.** The stored word of the hold counted as proof that the commit had got home.

**Fix.** While there is a way to a depot, only word on a present link counts.

**Test.** `work_that_a_lost_depot_held_goes_through_a_neighbour`

**Cost.** A van that loses its own link gives held work to one neighbour, though the depot may still have it.
