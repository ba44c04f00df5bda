# R227. An upload of held commits hung other crews' syncs

**Found by** the review of merging.

**Cause.** Review judged the held commits again as more arrived.

**Fix.** See [taking back what was meant](../taking-back-what-was-meant.md).

**Test.** The review's script, in which the slowest other sync now takes 1.0 s. `a_held_wipe_is_not_read_again_as_it_grows_or_is_undone` counts the work.
