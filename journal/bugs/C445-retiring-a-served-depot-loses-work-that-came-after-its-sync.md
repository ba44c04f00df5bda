# C445. Retiring a served depot loses work that came after its sync

**Found by** the review of the runbook.

**How it showed.** The operator synced the depot and then stopped it. Both exited with 0. A photo and a save that came in between were only on its disk.

**Cause.** A sync says what is left at one moment, and a served depot goes on taking work.

**Fix.** The sync of a served depot records its peer. `larch serve` repeats that sync once it has stopped serving, and exits as the sync would. `--except-local` records nothing, since it says that the depot stays.
Making the first sync fail would have broken every script that syncs two served depots.

**Test.** `a_server_repeats_its_depots_last_sync_as_it_stops`

**Cost.** That one stop takes as long as a sync, and exits with 7 if the peer is down. A second signal ends it. One new table.
A server that is killed, or that runs inside another program, repeats nothing, and the handover stays owed until `larch serve` next stops. So the manual still stops the service first.
