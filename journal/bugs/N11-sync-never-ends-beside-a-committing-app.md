# N11: a sync never ended beside an app that committed more than once a round trip

**Found by** an earlier review.

**How it showed.** At a round trip of 600 ms and a commit every 0.3 s, `sync` was still running after a minute.

**Cause.** Each end waited until it had nothing left to pull, and new offers kept that false.

**Fix.** Every such wait is for the commits that were on offer when it began.

**Test.** `it_waits_for_neither_later_offers_nor_lapsed_ones` in `src/tests/a_sync_ends_whatever_else_goes_on.rs`.

**Cost.** None. A commit that is made during a sync may be left for the next, and the sync counts it as waiting.
