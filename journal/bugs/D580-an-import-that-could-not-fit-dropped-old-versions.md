# D580. An import that could not fit dropped old versions

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** `main@evening` was gone from a van whose disk was 2% used.

**Cause.** Old versions gave way however little that could free.

**Fix.** They stay if the job seems to lack over four times all that is stored.

**Test.** The script's import now keeps them, but no test in the suite shows that.

**Open.** After one library save that cannot fit, the evening is still missing. That is not traced; the collection after the failed save may drop it. `old_versions_stay_if_their_room_could_not_help` is expected to fail.
