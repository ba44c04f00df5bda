# R228. Undoing a held wipe save by save stalled the depot

**Found by** the review of merging.

**Cause.** Each key was looked up in every withdrawing commit in turn, and each arrival began that again.

**Fix.** See [taking back what was meant](../taking-back-what-was-meant.md).

**Test.** The review's script, in which the slowest other sync now takes 2.4 s. `a_held_wipe_is_not_read_again_as_it_grows_or_is_undone` counts the work.
