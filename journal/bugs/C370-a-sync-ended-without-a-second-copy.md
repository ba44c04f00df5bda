# C370. A sync ended without a second copy

**Found by** `larch-sim --custody --replay 71000976`, in one of 1,900 seeds.

**How it showed.** A van collected just before its sync ended. The sync succeeded without a copy of a commit that only its depot had.

**Cause.** The copy came as references into two mainlines, and the collection had dropped one. That gives the same error as a depot that says no copy is needed, so the van never asked again.

**Fix.** If those mainlines have gone, the van asks again without them.

**Test.** `a_van_gets_its_second_copy_though_it_collects_during_the_sync`
