# T664. Narrower limits stranded a photo whose reference was moved

**Found by** a review of the operator's tools, with a script on real processes.

**How it showed.** Mainline had the reference, and the depot refused the only copy at every sync.

**Cause.** The depot looked for the reference only under the key to which it was first attached.

**Fix.** It also looks in the recent merged commits that the same earlier key signed, under any key.

**Test.** `so_does_one_whose_reference_was_moved_out_of_a_range_that_is_lost`.
