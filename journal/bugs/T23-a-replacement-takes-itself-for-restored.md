# T23: a depot that replaced a namesake under 0.1 takes itself for restored

**Open.** Found by a tester.

**How it shows.** After the upgrade, a late commit by the earlier depot of that name arrives. The new one voids its invitations and its token. Nothing is lost.

**Cause,** by reading. A replica knows its own commits by name and life, and every replica of 0.1 has life 0.

**Left to try.** Comparing the signing key too.

**Test.** `checks/open_bugs/replacement-takes-itself-for-restored.sh`, which is expected to fail. It needs a build of 0.1, and is skipped without one.
