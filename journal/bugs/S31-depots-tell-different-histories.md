# S31. Depots with one mainline told different histories

**Found by** the outside check, in all five of its runs. The fix of S6 caused it.

**How it showed.** For a commit that withdraws or joins, `history` and `show` gave different values on two depots.

**Cause.** Each gave what the commit did in the order of its own log.

**What cannot be had.** After A, B and C, let one depot revert B while another reverts C. Just after the revert of C, the first depot's mainline holds A and the
second's holds B. So no one value is both the same on every depot and what each mainline held at that moment.

**Fix.** The line gives what the commit does after all the key's writes that had not seen it. That depends only on the set of commits. It is exactly what this depot's
mainline held, unless the depot merged one of those writes later, and then the line is called provisional. So depots agree on every value, and no value
that mainline did not hold is given as a fact. The newest line agrees with `get`, unless it is a commit that turned up after its write-off.

**Tests.** `depots_that_merged_in_different_orders_tell_one_history`. The turmoils compare whole histories again, old values too, and so does the crew model.

**Cost.** A line changes when a write arrives that had not seen its commit. The label can differ between depots, as the time of arrival does.

**Not taken.** Using only the writes that the commit had seen never changes, but brings S6 back: two crews write B, one reverts, and history ends with A.
