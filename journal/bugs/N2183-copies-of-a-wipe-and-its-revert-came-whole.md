# N2183. A van that missed a wipe and its revert downloaded it all

**Found by** an independent test of 0.4.0.

**How it showed.** It took 1.1 MB to learn that one key had changed.

**Cause.** Its copies of the two commits could refer only to keys that their step had changed, and the step had changed next to nothing.

**Fix.** On a link, the copies of a step that mostly cancels out refer to the whole of both mainlines. Bundles keep the old rule, which is part of their format.

**Test.** `a_van_that_missed_a_wipe_and_its_revert_takes_its_copies_of_them_by_reference`.
