# C219. A purge destroyed the replacement, and kept the photo that had to go

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** The runbook's command did so when the crew had already attached another.

**Cause.** It took the present attachment of the key.

**Fix.** With no revision, the command refuses if the key has had others that are not purged. It lists their commits, and says which have the same bytes. Copies under other keys are not looked for.

**Tests.** `attachments_work_in_every_interface.rs`.

**Cost.** None.
