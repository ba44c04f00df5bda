# N105. The simulator wanted quiet before its operator had ruled

**Found by** the simulator: `--replay 22006323`, at 69e93d8d.

**How it showed.** A thief revokes the last honest depot just before the faults end. Everyone has one mainline, so the fleet counts as settled. The vans go on refusing that depot, and `GoesQuiet` failed.

**Cause.** The simulator's. Its operator rules once after a theft, but does nothing during the wait for quiet. It ruled at the very moment of the verdict.

**Fix.** If that ruling was still owed, the wait begins again once it is made, with the same limits.

**Test.** `a_fleet_goes_quiet_once_the_operator_has_ruled`.
