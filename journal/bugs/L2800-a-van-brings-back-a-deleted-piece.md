# L2800. A van brings back a deleted piece

**Found by** an independent test of resolving on vans.

**How it showed.** Lot 15 was a piece of an earlier split. One crew deleted it, and another split it. A van kept the deletion, and then the lineage without the second split. The whole lot was back, with no conflict. A depot leaves it deleted.

**Cause.** From reading: `ByValues::of_an_absence` gives the settled absence to an earlier use of the number. It showed in 4 of 113 random stories in which vans resolve.

**Open.** No fix has been tried.

**Test.** [A script](../../checks/open_bugs/a-van-brings-back-a-deleted-piece.py) that is expected to fail.
