# N600. A wait called a busy van's work delivered

**Found by** the review of the fixes to waits and handovers.

**Cause.** N209's fix ended the wait with success, and only the command line said that the latest saves were left

**Fix.** Those saves count among what is only on this disk, so every interface fails the wait unless it excuses local work

**Test.** `a_wait_ends_though_the_crew_commits_while_each_answer_is_on_its_way`, and the simulator's `WaitsAreTrue`.
