# T31: what the record of revocations, the hold and the vouchers broke

Found by an audit of the fixes for T14 and T22, and the last by the crew model. Nothing was lost.

| How it showed | Cause | Fix |
|---|---|---|
| After a trial restore in the depot's place with `rekey` and `recover`, the real depot was revoked, and a second restore could not `rekey` | The record gave back a ruling that had the depot's own key out | It is left out, as that key's retirement is |
| The manual's repeated `revoke` shut out the van's replacement | `members` did not show the record until `serve` ran, and the repeat asked for a voucher of its own | `members` reads the record. A voucher also counts for its depot's repeat of a revocation that it has forgotten |
| A replacement van on e7d3cb9 was told that it was revoked | It was judged before its first news, which has its voucher | A peer in doubt is judged after that news |
| A replacement depot on e7d3cb9 was shut out by its own `rekey` | It signs no voucher | A key that a replacement gives itself needs none |
| A depot that was cloned during a hold ended it, and a van that was cloned let the thief through | Invited members did not wait | They wait, and speak for nobody |
| A restore on the same disk made vans wait, if the parent folder had once been renamed | The record's old path was still expected | A path is dropped if its file is the depot's own |
| A backup of a backup lacked the revocations that had been added | Its record was written from the roster | It is written from the record too |
| A van would not answer a replacement's bundle | It did not read the bundle's voucher | It does |

**What it costs.** No member can join during a hold. If a replacement is stolen while its restored depot has forgotten both it and the first revocation, `revoke` misses it until it has called.

What this left open became [T32](T32-a-stolen-depot-stays-in.md), [T33](T33-drill-then-rekey.md) and [T34](T34-unaware-depot-ends-the-hold.md).

**Tests.** `a_restored_depot_forgets_no_revocation.rs`, `an_heir_stays_out_without_its_depot.rs`, and `disputes.rs` in `crates/trust`. The van on e7d3cb9 and the renamed folder were checked
only by the audit's scripts.
