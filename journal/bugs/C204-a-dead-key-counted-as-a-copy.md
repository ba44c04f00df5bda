# C204. A replaced depot's old key counted as a copy

**Found by** a review of 0.3.0 on the real programs.

**How it showed.** After `invite --keep-old-key`, the new depot was given no attachment.

**Cause.** Copies are recorded by key, and the old key stays in good standing.

**Fix.** A depot's word on its copies replaces that of every key of its name. No clock has to say which key is newer.

**Tests.** `a_retiring_depot_hands_everything_over.rs`.

**Cost.** None.
