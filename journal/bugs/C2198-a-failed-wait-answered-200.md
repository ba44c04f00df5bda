# C2198. A wait that failed answered 200 over HTTP

**Found by** an independent test.

**How it showed.** A script that checked only the status could wipe a van with undelivered work.

**Cause.** The answer began at once, to report progress.

**Fix.** Nothing is sent until the wait ends. The status is 200 only at the goal, and 504 if the time runs out.

**Test.** `cli/a_driver_knows_when_to_switch_off.rs`.
