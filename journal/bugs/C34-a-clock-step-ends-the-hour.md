# C34. A clock that was set back ended the hour

**Found by** an audit of the fix of C32.

**How it showed.** A van collected on a full disk, had its clock set back two hours, and collected again. It gave up a second copy at once.

**Cause.** The age of the note of a shortage was an absolute difference, so a note in the future was old.

**Fix.** Such a note started the hour again. A step forwards still ended it, so since C37 the hour does not go by the clock at all.

**Test.** `no_step_of_the_clock_shortens_that_hour_or_lengthens_it`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.
