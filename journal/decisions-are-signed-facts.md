# Decisions are signed facts

## The problem

The policies on review and merging each had their own fields in links and bundles. Each was one value with a number from the clock, and the highest won.
So a change of one limit at a restored depot released every member that it had forgotten (T773), and a thief's policy could be outranked only by replacing other depots' choices too (T663, T772).
Three tables patched this at the depot that noticed. Holds did not travel at all, and a depot that counted a day in other steps merged what another held (R344).

## The rule

Each topic is a multi-value register in the roster. A choice names the choices that it replaces, and the strictest open one is in force.
A revocation or a ruling lists the decisions that outlive their signer, as it lists grants. `crates/trust/tests/decisions.rs` plays cut-off, restored, revoked and rekeyed depots
against a record of what each operator had heard, and delivers the facts in shuffled orders.

## Options

Those with no test named were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| One register for the whole policy | A release and an unrelated concurrent change would join to the stricter, and undo the release |
| A choice names all its predecessors | The bytes grow with the square of a topic's changes. Following names transitively gives the same result |
| Ignore a revoked depot's unlisted decisions | Retiring a lost depot, at one that had not heard of its last hold, would release that member everywhere. The price of heeding them is that a thief can hold work until `members --dismiss` |
| No nonce | A restored depot that holds a member again would sign the bytes of a hold that had been released |
| Sign every held commit | A held member or a wipe in small commits would add thousands of facts. Only a crew's first commit over a limit is signed |
| Send holds to vans | 20,000 devices would store ten years of them. But an eased policy must not overtake a rejection, so easing tells everyone of at most 32 recent rejections |
| A hold ends only by an operator | The crew's own `undo` would no longer free it. A hold records the relief that its depot had seen, and more relief has the work judged afresh |
| Relief as one sum of rejected and taken-back edits | Built first. Four of the review model's tests ended with work stuck. Rejections and taken-back edits are now compared separately, and a hold binds only while something is left to reject |
| An upgraded depot signs its old policy as a new choice | Each late depot, backup or bundle would bring back limits that had been eased. Inherited values keep their edition, and have a name that leaves out the signer |

## Why purges and write-offs stay outside the set

Policies moved because a later value could outrank one that its signer had never heard of. We read the other two routes for such a loss, and found none, so neither was moved.

| Case | A purge | A write-off |
|---|---|---|
| Decisions made apart | Purges only accumulate | So do write-offs, and a commit that turns up merges all the same |
| A restore | A file beside the directory keeps it, and any peer tells it again (`a_restore_undoes_no_purge_under_any_name_or_in_its_backups`) | It is a commit, so vans and depots bring it back. If none has it, the work waits again and `status` names what it needs |
| Bundles | All purges go whenever the two sums differ (`bundles_carry_attachments_receipts_and_purges`) | It travels as any commit does |
| A revoked signer | A depot that knows the purge signs it again (`a_purge_goes_on_spreading_after_its_signer_has_left`). Otherwise the operator is asked | It is barred with its author's other commits, and the work waits |

Moving them would also cost something. A revoked depot's unlisted decisions count where they are stricter, which for a purge would let a thief destroy files after the revocation.
Every member holds the set in memory, and purges have no bound. A write-off changes what mainline merges, so it has to be in the ledger for equal commits to give equal mainlines.

## One route for each decision

Independent tests then found ten ways in which a decision failed to reach a replica, or to outlast a restore. We weighed moving purges into the set again, and kept them out for the reasons above. Instead each route now carries all of them:

| Route | What it lacked |
|---|---|
| The record beside a depot | [Policies and holds](bugs/D2101-a-restored-depot-merged-held-work.md) |
| A clone, and a link that only reads | [Purges](bugs/D2098-a-clone-knew-no-purge.md) |
| A bundle | [Gaps in a clone's dates](bugs/D2109-a-clone-of-an-image-was-not-told-by-bundle.md) |
| Any | [Cancelled invitations](bugs/D2342-a-cancelled-invitation-worked-at-another-depot.md), which were not signed at all |

Our wrong guess was that facts could be withheld by themselves. [Work then travelled without its holds](bugs/D2343-a-trial-revocation-reached-the-fleet.md), so a link gives both or neither.

## What is left

The fresh starts after an acceptance still have their own route, and so do purges and gaps in dates. A restored depot can hold accepted work again, since only a row of its own records the acceptance.
No decision is ever dropped, and a bundle between depots carries them all, as it does admissions.
