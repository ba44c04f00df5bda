# V226. A device stayed with a cut-off depot that had restarted

**Found by** the review of devices, on the real programs.

**How it showed.** It never turned to the other depots.

**Cause.** Only a depot that has met another calls itself cut off, and it kept that in memory.

**Fix.** It stores that.

**Test.** `it_leaves_a_cut_off_depot_that_has_restarted`, in `testing/simulator/src/devices/lessons.rs`.
