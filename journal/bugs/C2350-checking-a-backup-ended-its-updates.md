# C2350. Checking a sound backup against a depot ended its updates

**Found by** an independent test.

**How it showed.** After `verify --repair-from` on a backup, every `backup --update` exited with 4.

**Cause.** Any link gives a copy a new life, so it is no longer its original's backup.

**Fix.** A backup is verified first, and opens a link only if it has something to mend.

**Test.** `checking_a_sound_backup_against_a_depot_leaves_it_a_backup`.
