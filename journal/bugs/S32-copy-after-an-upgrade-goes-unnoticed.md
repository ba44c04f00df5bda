# S32. A raw copy made between an upgrade and the first write went unnoticed

**Found by** work on another fix, by reading.

**How it showed.** A replica of 0.1 was opened by a newer build, and then copied. The copy sealed its old saves as ordinary writes.

**Cause.** A replica of format 1 recorded its directory's identity only when it was first written, and a copy then recorded its own.

**Fix.** It is recorded when the replica is opened.

**Test.** `a_copy_made_before_the_first_write_knows_that_it_is_one`, in `an_upgrade_loses_nothing.rs`.

**Cost.** One more small write at the upgrade. A copy that was made under 0.1 is still like a disk image.
