# C383. Verify took a purge for damage

**Found by** the turmoil of features.

**How it showed.** `verify` beside a purge exited with 8 on a sound replica.

**Cause.** A file is removed before its record, and `verify` read the record in between.

**Fix.** It reads the record of a missing file under the register's lock. `backup` and the scrub already took that.

**Test.** `a_removal_that_is_under_way_is_no_damage`
