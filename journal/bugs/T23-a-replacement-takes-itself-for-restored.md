# T23: a depot that replaced a namesake under 0.1 takes itself for restored

**Fixed for a depot, and open for a van.** Found by a tester.

**How it showed.** After the upgrade, a late commit by the earlier depot of that name arrived. The new one voided its invitations and its token. Nothing was lost.

**Cause.** A replica knew its own commits by name and life, and every replica of 0.1 has life 0.

**Fix.** In life 0 it also looks at the key that signed the commit. Comparing with its present key alone would miss a real copy across a `rekey`, so another key
counts as a namesake's only if it did not retire, and this replica is in good standing and has never taken a key by invitation.

**What it costs.** Nothing that was right before. Where the key cannot tell, the replica still takes itself for a copy, which loses nothing. That includes a van that
sees the commit only in its ledger, which names no key.

**Test.** `an_upgrade_keeps_the_members.rs`, on replicas that 0.1 made, with a real copy as the control. Its test for a van is expected to fail.
