# L3207: A van gave an absence to the wrong lot

**Found by** random stories in which vans resolve: seeds 831262 and 831910. Both left land under no key.

**Cause.** A van takes an absent side for the deletion of the lot that is the conflict's base. In one story that lot had been renumbered away and back, and the absence was the first renumbering's. In the other it was a piece, and the absence was the revert of its split.

**Fix.** The van leaves the conflict to a depot if the base fits several uses of the key, or if the base's maker has fallen.

**Test.** Those seeds, in `test_vans_that_resolve_keep_the_land`.
