# R625. The reverted rest of a rejected commit could not be picked

**Found by** the review of the core, with a script on real processes. No release has this bug.

**How it showed.** After `reject` and `revert`, a pick repeated only the wipe.

**Cause.** It looked only at rejections.

**Fix.** It also repeats what reverts withdrew.

**Test.** `a_pick_repeats_what_was_reverted_beside_a_rejection`.
