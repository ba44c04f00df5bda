# C384. A restored van owed what it had only cached

**Found by** the turmoil of features.

**How it showed.** After a restore, `backup` exited with 8 and `sync` said that a photo was not at a depot, though a depot had it.

**Cause.** A backup lists the cache without its files. When fewer depots were known to have the photo, its record became owed.

**Fix.** A cached record with no file is dropped when it would become owed. If the file turns up, it is taken in again.

**Test.** `a_restored_van_does_not_owe_what_was_in_its_cache`
