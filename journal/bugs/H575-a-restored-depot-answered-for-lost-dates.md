# H575. A restored depot answered for lost dates

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** Before its first write, `main@DATE` gave the backup's value for a later date.

**Cause.** Only a writer notes the lapse.

**Fix.** A backup that nothing has written to refuses every time after it was made. A plain copy sees that it is in another directory, and refuses every time after its last step.

**Test.** `a_backup_and_its_own_backup_know_no_later_date` and `a_plain_copy_refuses_the_dates_that_it_lost_and_so_does_its_clone`.
