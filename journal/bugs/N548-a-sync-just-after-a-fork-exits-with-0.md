# N548. A sync just after a fork brought no mainline, and exited with 0

**Found by** the review of the core. A van that only reads synced three times with a restored depot, and got only a note.

**Cause.** `speak_up_now` gave the depots a minute from when the van's mainline arrived, unless the crew's own work was at stake.

**Fix.** That minute is only for a depot that is merely behind. If each ledger has commits that the other lacks, the van speaks up at once.

**Test.** `a_sync_just_after_a_fork_says_that_it_is_stuck`

**Cost.** A sync during a brief split of the depots makes an empty commit, and exits with 11.
