# T23: a depot that replaced a namesake under 0.1 takes itself for restored

**Fixed for a depot, and for a van that is linked to one.** Found by an audit.

**How it showed.** After the upgrade, a late commit by the earlier depot of that name arrived. The new one voided its invitations and its token. Nothing was lost.

**Cause.** A replica knew its own commits by name and life, and every replica of 0.1 has life 0.

**Fix.** In life 0 it also looks at the key that signed the commit. Comparing with its present key alone would miss a real copy across a `rekey`, so another key
counts as a namesake's only if it did not retire, and this replica is in good standing and has never taken a key by invitation.

**What it costs.** Nothing that was right before. Where the key cannot tell, the replica still takes itself for a copy, which loses nothing.

**A van** sees the commit only in its ledger, which names no key. Its original's commit and its namesake's can have the same ledger entry, so the van needs the key from a peer. Before its branch follows, it asks a linked depot for the commit, and notes who signed it. With only a bundle it has the same bytes in both cases, and stays on the safe side. These were rejected:
- Dates would tell only by trusting the van's clock against the depot's, and a wrong guess would let a real copy bring back old saves unmarked.
- Heights do not tell: the namesake's late commit can be exactly as high as the van's next.
- A depot could list the namesake's commits. That misses a mainline which comes from a neighbour or by bundle, and one that merges during the link.

**Test.** `an_upgrade_keeps_the_members.rs`, on replicas that 0.1 made, with a real copy as the control.
