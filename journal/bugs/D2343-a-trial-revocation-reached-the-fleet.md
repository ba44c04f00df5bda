# D2343. A trial revocation reached the fleet

**Found by** an independent test.

**How it showed.** In a restore drill, the operator revoked a van on the copy, and ran `verify --repair-from` as `verify` had advised. The real van was shut out.

**Cause.** Every link levels the facts of both ends, and a copy has its original's key.

**Fix.** On a link that only reads, a restored depot that has not rejoined the fleet withholds its facts, its purges and all news of its work. A `sync` or `serve` still passes them on, since that is how a real restore goes.

The first fix withheld only facts, and was worse than the bug. A second independent test showed that the other depot then took a held commit without its hold, and merged it (D2370), and that a trial's own commits still got through (D2374).

**Test.** `a_trial_of_a_backup_tells_the_fleet_nothing_when_it_reads_from_a_depot`.
