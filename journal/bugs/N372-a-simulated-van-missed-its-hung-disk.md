# N372. A simulated van did not notice that its disk hung

**Found by** `larch-sim --outages --replay 81000021`.

**How it showed.** A van whose syncs hung went on offering a way to a depot, so its neighbour's work never took the longer one.

**Cause.** A van tests its disk only while a job is slow. The simulator hangs a job after it has run, when it was no longer counted. A real disk hangs inside the job.

**Fix.** A job also counts for as long as it is awaited.

**Test.** That seed.
