# H583. A backup of a backup vouched for later dates

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** Once restored, it answered for the time between the two backups.

**Cause.** Each backup was dated by the clock.

**Fix.** The backup of an unwritten copy keeps that copy's time.

**Test.** `a_backup_and_its_own_backup_know_no_later_date`.
