# T15: the upgrade from 0.1 revives a revocation that 0.1 had made void

**Fixed.** Found by an audit.

**How it showed.** Under 0.1 the founder revoked a stolen junior depot, whose thief revoked the founder in return. 0.1 ignored that by seniority. After the upgrade both
were out, and every van's `sync` exited with 6. No data was lost.

**Cause.** 0.2 replayed the stored facts by [its own rule](../doubt-keeps-a-key-out.md). A fleet of 0.1 has no recovery key, and vans take one unasked only from depots
in good standing, so each van had to be given it by hand.

**Fix.** A replica works out once, from the facts that it had under 0.1, which answers it was ignoring. It goes on ignoring those, and never passes them on, so new
members need inherit nothing. The same answers are left out of a bundle that 0.1 made. No step of migration is needed, since a replica of 0.1 has no record of a
recovery key until it learns its next fact.

**What was rejected.** Keeping seniority for any revocation in the form of 0.1: a stolen founder can sign one today. Keeping all that 0.1 held void: that includes an honest
revocation of a stolen van by a depot that was then retired, which is T5.

**What it costs.** If a stolen founder had won by seniority under 0.1, the upgrade no longer puts it out. It was in already, and a new `revoke` counts.
A replica that had heard only the answer when it was upgraded still passes it on, as a thief could himself. One that an earlier build of 0.2 upgraded, and that
has learned a fact since, stays as that build left it.

**Why no upgrade can put that founder out.** Under 0.1 the founder and a junior depot have revoked each other. In one history the founder was stolen, and in the other the junior. Every replica has the same bytes in both,
since a thief signs what he likes and 0.1 had no recovery key. A rule that shuts out the first founder shuts out the second, which is this bug again.

**Test.** `an_upgrade_keeps_the_members.rs`, on replicas that 0.1 made.
