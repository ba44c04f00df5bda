# Revoking a depot

**The problem.** Losing the founder must not stop a fleet from admitting vans, so every depot signs
certificates. Then revoking a depot has to do two things that pull apart: leave the hundreds of vans that it
admitted in place, and stop whoever holds its key from admitting more. There is no consensus and no trusted clock.

This was decided by working through attacks, not by measuring. Each attack is a test in
`crates/trust/tests/revocation.rs` or `disputes.rs`.

| Option | Old vans | A thief's new members | Why not |
|---|---|---|---|
| Copy the founder's key to every depot | stay | admitted | One theft ends the fleet |
| Revocation voids the whole chain below | locked out | refused | Retiring the founder would strand every van |
| Revocation voids only the depot's own key | stay | admitted | It protects nothing |
| Void what was signed after a date | stay | admitted | The thief writes the date |
| Another depot signs every van again first | stay, if they connect in time | refused | A van away for a month comes back locked out, or needs the list below anyway |
| **The revocation lists what stays good** | stay | refused | 16 bytes a member, once: 12.8 KB for 800 vans |

**What the list holds.** The first idea was a list of keys. A thief who also has one kept van could then sign a
depot's certificate for that van's key. So each entry is a hash of the name, the role and the key. It leaves out
the expiry, so that a renewal that the revoker has not seen is covered.

**The thief's revocations.** A stolen depot can also revoke, and could name every other depot. So the list covers
the depot's earlier revocations too. That is circular when two depots revoke each other, and nothing in the two
messages shows which is honest.

0.1 decided by seniority, and worked out every verdict afresh from the set of facts. That was wrong. If the junior depot
revoked the founder, and a thief with the founder's key then revoked the junior, the founder's word was weighed first and
voided the other. A van that knew the founder was out took it back in. The test missed this because both depots signed from one roster,
so the thief's revocation listed the honest one among those that it kept. The same flaw let a stolen van back in when the
depot that had revoked it was retired by one that had not heard.

Three things are wanted, and no rule has all three:

1. A replica never takes a verdict back.
2. Verdicts depend on the set of facts, not their order.
3. What a revoked key signs afterwards has no effect.

Take "A revokes a van" and "B revokes A". Heard in that order, 1 keeps the van out. Heard in the other, 3 keeps it in. So 2 fails.

| Rule | Gives up | Result |
|---|---|---|
| Seniority (0.1) | 1 | A stolen founder gets back in |
| Every revocation always counts | 3 | Simple, and replicas agree. But any depot ever retired can shut out any member, for ever, and in a fleet with no recovery key nothing undoes it |
| The first to arrive wins | 2 | A thief who strikes first keeps every van that heard him first |
| **The first to arrive wins, but a revoked depot's answer to its revoker counts too** | 2, and 3 in that one case | Both are out in every order. Replicas can differ only on third parties, and only by shutting one out |

An answer also counts if it breaks the revoker's chain. Without that, a thief would strike through a depot that he had just
admitted, and the honest answer, aimed at the thief himself, would be ignored. Facts are passed on in the order that they were
learned, so a new replica reaches its inviter's verdicts.

One more way back in turned up. A thief's new member is out because its chain is broken, but a depot that has not heard renews
it under a sound chain. So a replica remembers each grant that it has seen fall.

**Rulings** restore 2. A ruling lists the revocations that count and those that do not, and those that count cannot be answered.
It must cross a link before either end judges the other, since a van that has shut out both depots would never hear it otherwise.
The first design had the ruling drop any revocation that an earlier one undermined. At a third depot that let one of the
two rivals back in, chosen by order of arrival. Now only the ruling depot and those that the operator names prevail.

**When replicas differ on a third party.** At first only a depot that heard the revocation late said so. The one that refused the
member said nothing, and there `revoke` did nothing either, since the member was out already. Both can tell from the same facts that
the signer is out and its revocation not kept, so both now report it, and either remedy works at either.

**Rulings met replaced keys, and came early.** Two more ways back in were found, one by reading and one by the simulator.

- A thief revokes a member, and the member replaces its key. The old key's retirement is unheeded, since its signer is out. A ruling
  then undid both, and the old key was good again. A ruling now upholds any retirement that nothing upheld undermines.
- A ruling named only the depots that were out. It crosses a link ahead of the facts, so a van revoked by the ruling depot was
  back in wherever it had been out on a voided word, until the facts followed. A ruling now names every key that is out, at 32 bytes each.

The simulator's first rule, that a ruling lets in only the thief's victims, was wrong: it also restores whoever those victims admitted meanwhile.

**A ruling met a depot's new key.** The crew model found a van shut out that nobody had revoked. Its depot had replaced its key, and another depot
ruled after hearing of that but not of the van. The old key's retirement lists the van, so the ruling could have kept whatever that lists. But a thief can retire a
stolen key too, with members of his own in the list, which are hashes that no operator can review. The ruling is the only thing that shuts those out, so it still keeps only
what its depot knows. What was wrong is that no later ruling could let the van in. `--reinstate` now keeps the named member's own grant.

**A refusal is hearsay, and goes stale.** A revoked replica is refused before it is told any facts, so it remembers the refusal itself. At first
only a depot's admission erased that. A fleet's last depot meets no other, so it reported `shut_out` for ever after `recover`. Erasing the record in `recover`
would have missed a van that hears the ruling from a neighbour. The record now names the peer and the ruling under which it judged, and counts only while both stand.

The simulator hid this, and failed two seeds for a related reason. It called a fleet settled once all had the same mainline, even with its only depot
shut out. Its operator then never ruled, and the vans rightly went on refusing that depot, which it took for a fleet that never goes quiet. A fleet now
counts as settled only when no survivor reports `shut_out`, and a depot must not report it after its own ruling.

**Where the recovery key goes.** `init` must go on working in scripts.

| Option | Why not |
|---|---|
| Print it | Scripts throw it away, or log it |
| Inside the replica | It is stolen with any raw copy |
| Make it the fleet's founding key | Certificates could not show whether a founder is offline or a 0.1 depot, so replicas would need to pin it anyway |
| **A private file beside the replica, and a warning until it has gone** | Left there, it can be stolen with the machine. The operator must then name a new key on every replica, as with no key at all |

**Who may give an old fleet a key.** A thief holds all that the operator of that depot holds.

| Option | What a thief does |
|---|---|
| The founder | Steals the founder. Or the founder is retired, and nobody may |
| Any depot, first come | Reaches the vans first, and has the last word for ever |
| All depots in good standing | Revokes the others first |
| **All depots, less those that were out before this replica's upgrade** | Can only block it. The operator then names the key on each replica |

**Chains.** Two depots that renew each other would add a link at each renewal. An issuer therefore signs under the
chain up to its own first grant. After 100 mutual renewals a certificate is under 400 bytes.

## Smaller rules, and their reasons

- Revoking a depot by name also revokes its earlier keys, because a thief can replace a key and choose whom the old one keeps.
- A van needs an invitation to take a new key. Otherwise a thief could change keys to escape a revocation.
- The first ruling of a new recovery key keeps out whomever the old key's last ruling did, but undoes no revocation on the old key's word, which may have been a thief's.
- In the week after a restore, peers are still bringing back what the depot lost, so lost work is no sign of a second restore. The depot then gives each peer a signed note of its mainline, and notices a second restore by a note for a mainline that it never had.
