# C445. Retiring a served depot loses work that came after its sync

**Found by** the review of the runbook.

**How it showed.** The operator synced the depot and then stopped it. Both exited with 0. A photo and a save that came in between were only on its disk.

**Cause.** A sync says what is left at one moment, and a served depot goes on taking work.

**First try.** The sync recorded its peer, and `larch serve` repeated it as it stopped, so that scripts which sync two served depots kept working.
That needed a table and three more fixes (N601, C604, C611). A server that was killed, or ran inside a program, still repeated nothing, and the ordinary stop of a depot that stayed could fail.

**Fix.** A served depot's sync with another depot does its work and exits with 11, unless `--except-local` says that the depot stays. The table and the repeat are gone.
At first only the `sync` command checked this. It is now part of `Unconfirmed`, so a round of bundles and a program's sync report it too.

**Tests.** `a_depot_that_is_still_served_cannot_retire`, `a_depot_that_a_program_serves_is_confirmed_by_neither_a_sync_nor_a_round_of_bundles`

**Cost.** Scripts that sync a served depot with another, or end a round of bundles on it, need that flag.
