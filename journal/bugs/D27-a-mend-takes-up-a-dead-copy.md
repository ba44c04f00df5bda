# D27. A mend could take up a dead copy of a child

**Found by** an earlier review, by reading, as a suspicion. It was reproduced in the store's tests with a forged copy, and not with a real power cut.

**How it showed.** After a mend of the root, reads failed on nodes that were sound. Mending those would have overwritten another tree's node.

**Cause.** The mend took the oldest row with the child's fingerprint. Footers list dead nodes too. The children of a dead copy may have been collected,
or lost in a power cut and their ordinals given out again.

**Fix.** `repair/placing.rs` looks below each copy. It takes a whole one if there is any, and never one that names another node's place.

**Wrong guess.** I first guarded the overwrite, and moved the child to a new place. The test showed that `verify` never reports that child if it has
already visited the place by way of its true owner, so the guard was not reached and reads still failed.

**Cost.** Mending an inner node reads the footers' rows and the inner nodes below it, on one thread. The `verify` that follows reads more.

**Test.** `a_mend_takes_up_no_dead_copy_of_a_child`, in `crates/store/tests/store/damage_is_found_and_mended.rs`. It fails without the fix.
