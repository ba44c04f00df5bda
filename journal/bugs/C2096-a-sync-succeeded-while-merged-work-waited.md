# C2096. A sync exited with 0 while the crew's earlier work waited

**Found by** an independent test.

**How it showed.** After a restore, a save at one moment of the sync made it count no commit as stuck.

**Cause.** Commits that had merged before the restore counted only through an empty commit, which a new save prevents.

**Fix.** The sync also counts the crew's commits that the depot's ledger lacks.

**Test.** `a_sync_counts_the_crews_lost_work_whenever_it_saves`.
