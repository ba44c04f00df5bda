# C37. A step of the clock forwards ends the hour

**Open.** Found by a tester of the fix of C34.

**How it shows.** A van collects on a full disk, its clock steps forwards, and it collects again. It gives up a second copy. Since C34's fix, a step back that is then corrected counts too.

**Cause.** The hour of a shortage is measured by the clock.

**The fix left to try.** Measure it by the time since boot, with the boot's id.

**Test.** `a_clock_that_is_set_back_and_then_right_costs_no_copy`, in `crates/larchdb/tests/the_last_copy_is_never_dropped.rs`, is expected to fail.
