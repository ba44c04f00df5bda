# N721. A sync that is cut off by a revocation can say only "no answer"

**Found by** the simulator, in three of 10,000 seeds, such as 640001410 on a build of about 79987f55.

**Cause.** By reading: a depot that ends a conversation drops the answers that it owes, and then says why. The caller can fail on the first of those.

**Fix.** After a dropped request or a closed link, a one-off visit goes on listening for up to five seconds, and gives the peer's reason if one comes.
An earlier try at this was left out, since two tests that revoked a van during a slow sync passed without it too. A peer that sends the two messages in just that order shows it.

**Test.** `a_revoked_sync_is_told_why`.
