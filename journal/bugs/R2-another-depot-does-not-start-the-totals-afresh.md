# R2. After a wipe of small commits was accepted, another depot held the crew's later work

**Cause.** Depots told each other what they had merged, and not which commit an operator had accepted. So the second depot did not know where the day's totals started afresh.

**Tried.** Guessing that from what it would have held let a further deletion through in 3 of 600 histories: see [the design](../review-before-mainline.md).

**Fix.** Depots pass on the last commit of each of the latest 256 acceptances, by link and by bundle. Only a depot's own word counts, so it needs no signature.
It restarts the totals, and lets nothing through. Otherwise a commit that was rejected in one range and then accepted could merge before its rejection arrived.

**Test.** `an_accepted_wipe_of_small_commits_starts_the_totals_afresh_at_every_depot`.
