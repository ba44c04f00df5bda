# C37. A step of the clock forwards ends the hour

**Found by** an audit of the fix of C34.

**How it showed.** A van collects on a full disk, its clock steps forwards, and it collects again. It gives up a second copy. Since C34's fix, a step back that is then corrected counts too.

**Cause.** The hour of a shortage is measured by the clock.

**Fix.** The hour adds up the machine's uptime between collections, which `Environment` now supplies. No boot id is needed: after a restart, both the uptime
and any rise in it are less than the time that has really passed.

**Test.** `no_step_of_the_clock_shortens_that_hour_or_lengthens_it` and `that_hour_goes_on_when_the_machine_restarts`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`.
The first has the steps of the test that was expected to fail, and of C34's.

**Cost.** Time that a van is off or asleep does not count. Rust code that lists every field of `Environment` must add `uptime`.
