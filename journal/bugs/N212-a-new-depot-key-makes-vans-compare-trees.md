# N212. A new depot key made vans compare trees

**Found by** the review of the night. After a depot's `rekey` or retirement, a van's next sync cost many times a delta.

**Cause.** A van announces its mainline by a depot's signed step, and stops when that key is out. The depot then did not know which mainline to rebuild.
It also refused to fetch the ledger of such a step.

**Fix.** The depot takes such a van to be at the newest mainline that it lists. It fetches the ledger if any depot's key has signed for it.
That mainline is only where the new step starts, so nothing in it is trusted.

**Test.** `a_van_gets_a_delta_from_a_mainline_whose_signer_has_a_new_key_or_is_revoked`
