# A43. A watch of another crew's branch stalled on a stamp that had expired

**Found by** an audit of the fixes. The fix of A34 caused it.

**How it showed.** After a sync of 800 commits, `-b crew/v watch --since STAMP` took 17.5 s to say that the stamp had expired. Each doubling cost ten times as much.

**Cause.** The search rebuilt the branch after every commit, and checked all the earlier commits again each time.

**Fix.** Each commit is checked once, and only the versions after the newest 32 commits on each mainline are rebuilt. Rebuilding one still walks all that is
pending, so without that limit the cost would be a square.

**Cost.** A bare stamp from earlier in a long delivery expires. A cursor names its commits, and does not.

**Test.** `crates/larchdb/src/tests/a_lost_stamp_costs_no_square.rs`. It was not run without the fix. The audit's script failed before it, and passes.
Its first form delivered over a link, and failed now and then, since the number of steps varied. It now uses a bundle, with the same bound.

**Since.** [A48](A48-a-lost-stamp-is-slow-after-a-sync.md) replaces this fix, its limit and its test.
