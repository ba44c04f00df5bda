# C370. A sync ended without a second copy

**Found by** `larch-sim --custody --replay 71000976`, in one of 1,900 seeds.

**Open, and not traced.** It has no test but that seed. A van's sync succeeded without a copy of a commit that only its depot had. The depot still had the commit, and the van had its values.
The fleet had three depots, and the van collected just before the sync ended. That may have dropped the mainlines that the copy refers to while it was on its way.
