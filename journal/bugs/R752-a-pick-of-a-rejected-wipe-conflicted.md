# R752. A pick of a rejected wipe conflicted with the returned saves

**Found by** the review of R201's third fix, with a script on real processes. No release has this bug.

**How it showed.** It left conflicts, and the new keys that the wipe had deleted.

**Cause.** The wipe's commit knows nothing of those saves.

**Fix.** The commit that returns them names the wipe, and a pick of the wipe deletes them too.

**Test.** `a_pick_of_the_wipe_deletes_the_returned_saves_too`.
