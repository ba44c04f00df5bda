# D204: A rotten backup was updated for ever

- **Found by:** the review of the manual as a user follows it.
- **Showed:** 31 updates succeeded on a backup that could not be read.
- **Cause:** only new nodes and files were read.
- **Fix:** each update rereads a 29th for each day or run, and copies bad nodes and files again.
- **Test:** `rot_in_the_backup_is_mended`, `every_file_is_read_within_29_updates_or_days`, `rot_anywhere_in_a_sealed_segment_is_mended_and_so_is_a_lost_one`.
- **Cost:** a nightly update reads a 29th of the backup, or about 1 GB if that is more.
