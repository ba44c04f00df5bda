# Doubt keeps a key out

[Revoking a depot](revoking-a-depot.md) lists three wishes that no rule grants together: a verdict is never taken back, verdicts do not depend
on the order of facts, and what a revoked key signs has no effect. The first choice kept the third, and gave up the second. That let
a stolen van in wherever its revocation arrived after its revoker's retirement, and a ruling then let it in everywhere. Four bugs had that root.

**Now every revocation counts,** whoever has revoked its signer, until a ruling names the member. The verdicts are a function of the set of facts.
The lists of unheeded revocations and of answers are gone.

**What it costs.** A stolen depot's key can lock members out after its revocation, if it can reach any replica that has not heard. Before, it
could do that only by striking first. Nothing is lost by it, `status` names each such member, and `recover --reinstate` lets it in. A fleet with
no recovery key can give each a new key, but not if all its depots were struck.

| Question | Choice | What was rejected |
|---|---|---|
| How does a ruling stay final? | It shields its own depot and the members that it names against keys that it has out | Shielding every known member: that is the old hole |
| Where does a ruling say so? | As further marks among those that it keeps, which earlier builds ignore | A new field or kind of fact: earlier builds could not decode any list that held one |
| Does a shield outlast its ruling? | No: its mark covers the ruling's number | Carrying it on: a van that was reinstated and later stolen would be safe from the depot that revoked it, once that was retired |
| A ruling of an earlier build? | It shields all depots, since it does not say which made it | Shielding nobody: an upgrade would lock the ruling depot out again |
| A chain through a key that is out? | It is good if any grant from there on is kept | Looking for another certificate in the roster: vans hold none of other vans |
| A grant with one broken chain and one sound? | It has fallen, in any order | Letting the first to arrive decide: a ruling then let a renewed puppet in |

**Heirs** were the one thing that the set of facts could not decide, until [vouchers](bugs/T22-the-heir-of-a-lost-depot-stays-in.md). What follows still holds for the revocations of earlier builds. A key that took a name before its depot heard of the name's revocation must go, and one
that took it afterwards is the replacement. A certificate has no room to say which, and dates prove nothing, since the thief may use a stolen
invitation a day later. But the admitting depot knows what it had heard. So a depot that learns a revocation *after* a namesake which that revocation does not list
signs a revocation of the namesake. Earlier builds understand that too. A depot records a caller's certificate only after the caller's facts, or a
replacement that brought the news itself would be taken for an heir. The revocation of an heir covers no further namesakes, or it would catch the replacement in turn.

**The seeded histories** of `crates/larchdb/tests/members/no_stolen_key_gets_back_in.rs` found one hole in the first version of this. A grant that a ruling kept overrode
*every* revocation's list. So a depot that took a new key, ruled, and was then stolen stayed in when another revoked its old key. A ruling now overrides only the
revocations that it knew, and those by keys that it has out, and the next ruling carries on only the grants that it knows to be sound: a later seed showed that a ruling can arrive without the admissions that it keeps. The other failures were the model's
operator: he took a cancelled invitation for a revocation, which `revoke` now tells apart, and ruled without first revoking the stolen depot.

**The same histories on e7d3cb9** find each of the first bugs. They now check after every link, ruling and restore, and not only at the end. Keys are random, so a seed may not replay exactly.
The rollback fails so often there that it hides the rest, so seeds from 1,000 on were played without that step.

| Bug | Seed | What fails |
|---|---|---|
| T1 | 1088 | A ruling that names a van lets a stolen depot in |
| T2 | 1198 | A new van believes a thief's seed |
| T3 | 1323 | An invitation outlives the revocation of its name |
| T4 | 92 | A van is in with a key that its revoker had not heard of |
| T5 | 55 | A van is in, after the depot that revoked it was revoked |
| T6 | 68 | A depot that was rolled back honours a cancelled invitation |
| T14 | 1192 | A restored depot lets in the van that it had revoked |
| T22 | 1537 | A van is in with the key that a destroyed depot gave it |

The operator of these histories still gives his own depot a new key when another depot refuses it. Without that step, 5 of 300 never settled. The refusal and the manual both advise it.
