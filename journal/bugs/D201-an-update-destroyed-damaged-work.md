# D201: An update destroyed damaged work

- **Found by:** the review of the operator's tools.
- **Showed:** after a repair gave up keys, the update removed them from the backup too.
- **Cause:** it looked only for commits that were set aside, and a rescue drops its own.
- **Fix:** a loss is recorded for good. After one, the replica must have every commit that the backup needs.
- **Test:** `work_that_was_given_up_to_damage_stays_in_the_backup`.
- **Cost:** each update reads the ids of all commits on both sides.
