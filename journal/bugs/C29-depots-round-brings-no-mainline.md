# C29. A round that a depot began with `--commits` brought the van no mainline

**Found by** work on C20's fix, by reading, and then shown on the real programs. e7d3cb9 has it too.

**How it showed.** All four commands exited with 0, and the van lacked the depot's work. The manual says that a round goes both ways, whichever replica begins it.

**Cause.** C20 gave offers of mainline to a van's first bundle alone. A depot's `--commits` was assumed to go to another depot.

**Fix.** The conditions on the maker's role are gone, so a depot offers ways to its mainline as a van does, and hears in the reply if none fitted.

**Test.** `a_round_that_a_depot_begins_brings_the_van_mainline_or_says_that_the_next_will`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.
It failed without the fix.

**Cost.** A bundle between depots grows by up to 32 KiB, and by the ways for vans that such a round has left behind, for seven days after each last answered.
A van remembers every van that answers it. A depot does not, since its bundles could then carry a way for each of 800.

**What failed.** The first version reported nothing if the reply moved the depot's mainline, since that was then not yet signed. `--custody` seeds 46 and 103 showed it, once
the simulator checked such rounds. The test is `a_depot_reports_a_van_left_behind_although_the_reply_has_moved_its_mainline`.
