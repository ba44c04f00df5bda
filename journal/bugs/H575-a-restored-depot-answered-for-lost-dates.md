# H575. A restored depot answered for lost dates

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** Before its first write, `main@DATE` gave the backup's value for a later date.

**Cause.** Only a writer notes the lapse.

**Fix.** A backup that nothing has written to refuses every time after it was made. A plain copy of a directory has no such mark, and still answers until its first write.

**Test.** `a_backup_and_its_own_backup_know_no_later_date`.
