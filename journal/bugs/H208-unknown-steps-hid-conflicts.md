# H208: Unknown steps hid conflicts

- **Found by:** the review of storage and long histories.
- **Showed:** after damage to the order of commits, or on a clone, `history` marked no contested write.
- **Cause:** all such commits counted as one step.
- **Fix:** each may have ended a step, and is provisional if mainline would then have held something else.
- **Test:** `history_hides_no_conflict::on_a_depot_that_does_not_know_the_steps`.
- **Cost:** beyond a key's first 128 writes, more of a clone's lines are provisional.
