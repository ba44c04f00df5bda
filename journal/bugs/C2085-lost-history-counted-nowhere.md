# C2085, C2086. Commits that were lost from a pack counted nowhere

**Found by** an independent test.

**How it showed.** A backup that lacked 30 old commits passed `verify`. A retiring depot that had them handed none over.

**Cause.** `verify` learnt of the loss only from the damaged pack, which a backup leaves out. Receipts knew only of history to come.

**Fix.** The inventory lists lost history. `verify` and `backup` exit with 8 for it, and `status` counts it. A depot fetches it from a retiring one before it answers, and its bundles ask for it.

**Test.** `a_lone_depot_works_on_with_a_damaged_pack_and_says_so` and `a_retiring_depot_gives_back_the_commits_that_the_other_has_lost`.
