# N908. A van sent a proof for every range

**How it showed.** A device with 100 ranges took 780 KB from a van after one edit outside them.

**Cause.** The van proved each range afresh, which takes the leaves and parents at its edges.

**Fix.** If the van still keeps the device's mainline, it proves that the unchanged ranges are as they were, with the nodes that a diff of the two mainlines reads. Only the changed ranges are proved afresh.
It sends whichever of the two proofs is smaller. After a whole night most parents have changed, so little is saved then.

**Tests.** `no_changed_range_passes_for_one_that_is_as_it_was`, and `two_trees_are_proved_to_agree_only_where_they_do`.
