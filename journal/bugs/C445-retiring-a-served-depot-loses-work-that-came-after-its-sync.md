# C445. Retiring a served depot loses work that came after its sync

**Found by** the review of the runbook.

**Open.** A test that is expected to fail shows it.
