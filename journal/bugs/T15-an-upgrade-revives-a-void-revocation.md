# T15: the upgrade from 0.1 revives a revocation that 0.1 had made void

**Open.** Found by a tester.

**How it shows.** Under 0.1 the founder revoked a stolen junior depot, whose thief revoked the founder in return. 0.1 ignored that by seniority. After the upgrade both
are out, and every van's `sync` exits with 6. No data is lost.

**Cause.** 0.2 replays the stored facts by [its own rule](../doubt-keeps-a-key-out.md). A fleet of 0.1 has no recovery key, and vans take one unasked only from depots
in good standing, so each van must be given it by hand.

**What was considered.** Keeping seniority for the revocations of 0.1. They have the same bytes as later ones, so a stolen founder could claim it too, which is the hole that
0.2 closed. A replica could keep its own verdicts from before its upgrade, but new members would then have to inherit those. That has not been tried.

**Test.** `checks/open_bugs/upgrade-revives-a-void-revocation.sh`, which is expected to fail. It needs a build of 0.1, and is skipped without one.
