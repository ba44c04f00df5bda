# D507: A copied backup was refused

- **Found by:** trying to break the fix of D202.
- **Showed:** an update of a copy of a backup said that the disk had been rolled back.
- **Cause:** updating the original dropped the mark that both had.
- **Fix:** marks stay.
- **Test:** `a_copy_of_a_backup_is_updated_like_its_original`.
- **Cost:** one small record for each run.
