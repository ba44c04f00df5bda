# D2945. A new recovery key left a van without the ruling

**Found by** an independent test of the runbook.

**How it showed.** `recover` had overruled a thief, and the recovery key was then replaced. A van that had been away took the thief's revocation but not the ruling, and refused the honest depot.

**Cause.** A replica takes no ruling of a key that it no longer trusts, and the new key had made none.

**Fix.** `recovery create --replace` makes a ruling with the new key, if that changes nobody's standing. It would if the old ruling had reinstated other members, and that ruling may be a thief's. Then `status` asks the operator to rule.

**Test.** `a_van_that_missed_a_ruling_gets_it_although_the_recovery_key_has_been_replaced`.
