# Revoking a depot

**The problem.** Losing the founder must not stop a fleet from admitting vans, so every depot signs
certificates. Then revoking a depot has to do two things that pull apart: leave the hundreds of vans that it
admitted in place, and stop whoever holds its key from admitting more. There is no consensus and no trusted clock.

This was decided by working through attacks, not by measuring. Each attack is a test in
`crates/trust/tests/revocation.rs`.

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
the depot's earlier revocations too, and its others are void. That is circular when two depots revoke each
other, and nothing in the two messages shows which is honest.

| Rule for two that revoke each other | Result |
|---|---|
| The first to arrive wins | Replicas disagree for ever |
| Both always count | Any stolen depot can shut the fleet down |
| The senior wins | A stolen founder cannot be revoked |
| **A revocation is void only if a more senior signer has revoked its signer** | A junior thief achieves nothing. A senior one takes its revoker down with it, and stays out |

Seniority comes from the issuer's signature, so a depot cannot improve its own. The last rule gives the same
roster in all 120 orders of a test's five facts. Its remaining weakness is stated in `docs/trust.md`. A quorum would
not remove it, because a thief can admit as many depots as it needs votes.

**Chains.** Two depots that renew each other would add a link at each renewal. An issuer therefore signs under the
chain up to its own first grant. After 100 mutual renewals a certificate is under 400 bytes.
