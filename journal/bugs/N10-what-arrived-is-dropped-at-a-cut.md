# N10: what had arrived was dropped at a cut, so a transfer never ended

**Found by** an earlier review.

**How it showed.** A commit of 20 kB never crossed a link that was cut every 12 kB. A comparison of trees never ended on a fast link that was cut every 200 kB,
although it did on a slow one.

**Cause.** A commit of up to 32 KiB travelled inside one answer, which is lost whole. A fetch of a tree stores its place when its link is cut, but the task
that ran it was dropped by the same cut. On a slow link, it had stored its place on the way.

**Fix.** A commit that is asked for a second time goes in pieces, unless it is under 1 KiB. Both ends remember the request, since either may be a process that
ends at the cut. A tree is fetched in a task of its own, which outlives a cut, and a one-off sync waits for it before it ends.

**Tests.** `a_small_commit_crosses_a_link_that_is_cut_sooner` and `trees_cross_a_fast_link_that_is_often_cut` in `tests/every_night_ends.rs`.

**Cost.** One optional field in a request. A server remembers up to 65,536 requests. The first try of such a commit is still lost.
