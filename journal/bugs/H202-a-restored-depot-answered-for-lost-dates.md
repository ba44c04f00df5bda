# H202: A restored depot answered for lost dates

- **Found by:** the review of storage and long histories.
- **Showed:** a date after the backup gave the backup's values.
- **Cause:** the backup's last arrival stood until the next one.
- **Fix:** [the timeline](../a-replica-knows-which-dates-it-can-vouch-for.md) has the time from the backup to the restore, which is refused. So is the time that a salvage loses. A disk image [finds its gap](../a-replica-knows-which-dates-it-can-vouch-for.md#disk-images) once a peer exposes it.
- **Test:** `a_restored_depot_refuses_just_the_dates_that_it_lost` and `a_disk_image_finds_the_time_that_it_lost_among_its_steps`.
- **Cost:** a replica that is moved to another disk also refuses the time from its last step to the move.
