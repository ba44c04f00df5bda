# N47. One more revocation could bring three old ones again, both ways

**Found by** running the tests many times. `one_more_revocation_does_not_bring_the_others_again` failed once in about five runs, with 2,909 extra bytes where it allowed 2,640.
In 60 more runs the costliest came within 16 bytes of the bound.

**Cause.** Two rosters compare ranges of facts' ids, and both ends sent a range of up to four facts whole. Ids are random, so the new fact had from none to three old neighbours.

**Fix.** An end that has just one fact more in such a range finds it by the peer's digest, and sends only that one. The messages are unchanged, so builds with and without this work together.

**Test.** `a_roster_with_one_more_fact_sends_only_that_one`, in `crates/trust/tests/rosters_swap_differences.rs`, fails without the fix. The first test and its bound are unchanged.

**Why not smaller ranges.** They take more rounds, of 600 bytes each, and both ends must agree on the size.
