# C34. A clock that was set back ended the hour

**Found by** a tester of the fix of C32.

**How it showed.** A van collected on a full disk, had its clock set back two hours, and collected again. It gave up a second copy at once.

**Cause.** The age of the note of a shortage was an absolute difference, so a note in the future was old.

**Fix.** Such a note starts the hour again. A step forwards still ends it, and so does correcting a step back: see C37.

**Test.** `a_clock_that_is_set_back_starts_that_hour_again`, in `crates/larchdb/tests/the_last_copy_is_never_dropped.rs`.
