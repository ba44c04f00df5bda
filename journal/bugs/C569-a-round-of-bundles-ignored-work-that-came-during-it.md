# C569. A round of bundles ignored work that came during it

**Found by** a review of custody on the real programs.

**How it showed.** A van delivered to a retiring depot while its bundle was on the road. All four commands exited with 0, and the save was only on that depot.

**Cause.** The reply was compared with the depot as it was when the round began.

**Fix.** Commits gained since then are unconfirmed, unless the reply has them.

**Test.** `work_that_comes_while_a_bundle_is_on_the_road_is_unconfirmed`

**Cost.** A busy depot that stays needs `--except-local` to end a round with 0.
