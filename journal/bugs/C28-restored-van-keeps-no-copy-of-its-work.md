# C28. A restored van did not regain its copies of its own merged commits

**Found by** work on other fixes of custody, by reading, and then shown on the real programs. e7d3cb9 has it too.

**How it showed.** A van delivered a day, was restored from an earlier backup, and synced. The lone depot was then restored too. The van's
mainline had the day's values, but nobody had the commit, so it could only be written off. `status` had named no missing copy.

**Cause.** A van listed for fetching only the commits made on depots. It was assumed to hold its own.

**Fix.** It also lists a commit in its own name that its mainline gains and that is not on its disk. Links and bundles already fetch what is listed.

**Test.** `a_restored_van_takes_its_own_merged_commits_back_to_keep`, in `crates/larchdb/tests/bundles/bundles_do_all_that_a_sync_does.rs`. It failed without the fix.

**Cost.** A few bytes for each edit, since the values came with mainline. By bundle it takes a second round: the depot cannot tell which of a
van's commits that van has lost until it asks.
