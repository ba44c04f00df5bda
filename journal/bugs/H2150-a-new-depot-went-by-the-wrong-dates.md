# H2150. A new depot went by the wrong dates

**Found by** an independent test.

**How it showed.** Its `log --since` filtered by the time of the save, and its source's by the time of the merge. Its `history` also lost what mainline had held after older writes (H2151).

**Cause.** A clone marked all its arrivals as one first copy, even those that it had inherited from its source.

**Fix.** It inherits the source's own mark with them. The upgrade clears the mark on depots that 0.4.0 cloned.

**Test.** `a_new_depot_answers_as_its_source`.
