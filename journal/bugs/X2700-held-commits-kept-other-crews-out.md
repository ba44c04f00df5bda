# X2700. Held commits kept other crews out

**Found by** an independent test of the new limit on a depot's inbox.

**How it showed.** A van whose work was held brought 5,000 small commits. Another crew's commits then took 10 s to merge, again and again, while the depot was idle. Before the limit they took 1.3 s at most.

**Cause.** Every commit that had come in the last 10 s counted towards the limit, even one that review had held.

**Fix.** A commit stops counting as soon as it is held or cannot be merged.

**Test.** `held_commits_keep_no_other_crew_out`.
