# 1040: A scan of the catalog gave up with a sound copy left

**What happened.** A van with three bad bytes could not write a bundle, although all its records could be read. The test of random rot failed now and then with an input/output error.

**Cause.** The catalog is stored twice, and a scan that fails in one copy goes on in the other. It gave up after two failures in a row.
But a scan reads leaves ahead, so it can fail several leaves before the damage. If the other copy had lost the very leaf at which it stood, the scan ended, although the first copy had that leaf.
Whether that happens depends on where the scan began. So a scan of all records passed, and the rescue's scan of the undo log did not.

**How we knew.** The first guess was a read of the commit's saves that no rescue covered. Thousands of rounds without a commit showed nothing.
With a commit, two runs failed. Both shrank to three faults, and in both the last failed read came from the catalog's scan of the undo log.

**Fix.** A new scan reads one leaf at first. So the scan gives up only when a new one has failed in each copy, with no record read in between.

**Test.** `a_scan_fails_only_where_both_copies_have_lost_the_same_leaf` loses every pair of leaves, one from each copy.
