# C212. A lost van's accepted work never got its photos

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** The depot refused them from the carrier for ever.

**Cause.** It judged a file only by its author's standing.

**Fix.** It also takes one that a commit of mainline has given its key. Until then the carrier's `wait --delivered` names them.

**Tests.** `nothing_on_one_disk_is_called_safe.rs`.

**Cost.** None.
