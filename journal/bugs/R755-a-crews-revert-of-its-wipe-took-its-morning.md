# R755. A crew's revert of its wipe took its morning

**Found by** the review of R201's third fix, with a script on real processes.

**How it showed.** The earlier saves went with no tag or word, as in 0.3.

**Cause.** Only a rejection read the kept saves.

**Fix.** A revert of a deletion on that van tags the wiped saves, and warns of it. Overwritten saves are not tagged.

**Test.** `a_crew_that_reverts_its_wipe_finds_the_earlier_saves_under_a_tag`.
