# C734. A round with a depot that had been away ended with 0

**Found by** a review of the fix of N210 on the real programs. The other depot lacked the work.

**Cause.** A reply's base counted as merged there, though it was only the ledger of a commit that waited.

**Fix.** A commit that the reply's maker seeks counts as lacking.

**Test.** `a_round_reports_what_a_new_depots_waiting_commit_needs`
