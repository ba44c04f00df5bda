# N214. A refused commit is copied to every van

**Found by** the review of the night.

**How it showed.** A commit of 16 MiB that the only depot had no room for moved on by one van every 13 s, until all had it.

**Cause.** Each van passed the depot over, and so gave the commit to a neighbour, which did the same.

**Fix.** A van does not pass on another crew's commit while every depot of the fleet refuses it on this van's own links. The author still gives it to a neighbour, as a second copy.
With a depot out of reach it still spreads, since any van may be the one that reaches it.

**Test.** `a_commit_that_the_only_depot_refuses_does_not_spread_through_the_fleet`
