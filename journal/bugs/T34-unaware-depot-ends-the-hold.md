# T34. A depot that never heard of a revocation ends the hold, and the revoked van writes to mainline

**Open.** Found by a tester of the fixes.

**Breaks** P112, and the README's "only in two cases". e7d3cb9 has it too, as it has no hold.

A van is revoked while the second depot is off line. A van that the backup lists hears of it. The first depot is restored on a new disk, and the honest second depot calls it, which ends the hold.
The revoked van then syncs, and its write is merged for good. Neither case in trust.md's limits applies: a listed van had heard, and the depot that called was not stolen.

**Cause.** `note_heard` lets any depot that is not itself waiting speak for all, however long ago it last heard from this one. trust.md says that such a link ends the hold, so adding this third case to the limits may be enough.

The script passes with `CONTROL=1`, where the second depot does not call.

**Test.** `checks/open_bugs/unaware-depot-ends-the-hold.sh` is expected to fail. 
