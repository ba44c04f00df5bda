# D381. A power cut soon after a restore emptied the attachments

**Found by** the turmoil of features on bad disks.

**Cause.** A store that another program has copied is synced before its first save, but that left out the attachments

**Fix.** It also syncs the volume that has them, in one call, since there may be millions

**Test.** `cut_after_a_restore` in the scenario `mishaps`.
