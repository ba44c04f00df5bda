# N203. A van between two level, split depots downloaded for ever

**Found by** the review of the night.

**Cause.** Each depot's head counted as new beside the other's queued step, and dropped it.

**Fix.** Queued steps give way only to an offer that outranks the peer that still offers them.

**Test.** `a_van_between_two_level_depots_finishes_one_step`
