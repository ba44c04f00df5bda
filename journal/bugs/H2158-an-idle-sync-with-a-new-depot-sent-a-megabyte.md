# H2158. An idle sync with a new depot sent a megabyte

**Found by** an independent test.

**How it showed.** A van awaited copies of 9,000 commits of the office. Each `sync` asked a new depot for every one, in vain.

**Cause.** Only depots were told that a depot has history to come.

**Fix.** Vans are told too. They ask such a depot for the newest four, and for twice as many each time, until it lacks one. Asking for none would have left that depot's own new commits with no second copy.

**Test.** `a_van_takes_the_copies_that_it_can_give_and_does_not_keep_asking_for_the_rest`.
