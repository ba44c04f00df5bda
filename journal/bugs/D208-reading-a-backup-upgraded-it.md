# D208: Reading a backup upgraded it

- **Found by:** the review of the manual as a user follows it.
- **Showed:** after `verify`, Larch 0.2 refused its own backup.
- **Cause:** every opening ran the migrations.
- **Fix:** commands that only read use `Replica::open_to_read`, which opens an earlier release's unused backup read-only. `Replica::open` cannot tell whether its caller will write, so it puts the upgrade off until a writer first waits for a lock or looks whether this is a copy.
- **Test:** `reading_a_backup_leaves_it_as_its_release_made_it` and `a_program_upgrades_a_backup_only_by_writing_to_it`.
- **Cost:** None.
