# L2506: A van showed a parent beside its rival's pieces

**Found by** an independent test.

**How it showed.** A crew reverted its side of two rival splits. Its van showed the parent again, and a new split of that stood beside the rival with no conflict.

**Cause.** The two deletions agreed, and the van guessed that withdrawing its own brought the record back.

**Fix.** The guess leaves the key absent if another side of the lineage frees it.

**Test.** `reverting_one_of_two_rival_splits_does_not_show_the_parent`, in `crates/larchdb/tests/land/a_van_or_a_device_never_guesses_a_lot.rs`.
