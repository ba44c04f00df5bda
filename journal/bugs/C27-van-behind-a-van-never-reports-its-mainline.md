# C27. A van that swapped bundles only with vans never reported a mainline that the depot had lost

**Found by** the simulator, with `--custody` (seed 1907 at the time).

**How it showed.** A lone depot was restored, and went on. A van had its mainline from before, and now made rounds only with another van. It kept the
depot's new mainline on the side for ever, every command exited with 0, and no depot ever asked for the commit that was lost.

**Cause.** By bundle, only a depot's reply made a van report its mainline. On a link, any van that is nearer to a depot does.

**Fix.** A van also reports its mainline, and exits with 11, when another van's bundle shows that theirs have forked.

**Test.** `a_lost_day_comes_back_from_a_van_that_only_swaps_bundles_with_another_van`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`.

**Cost.** A bundle does not say which van is nearer to a depot. So the van whose mainline is sound may make an empty commit too, one for each mainline, and exit with 11 until the fork has healed.
