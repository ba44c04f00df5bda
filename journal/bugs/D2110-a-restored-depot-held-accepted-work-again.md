# D2110. A restored depot held accepted work again

**Found by** an independent test, with a script on real processes.

**How it showed.** A fleet had retired a depot long ago. Its only other depot accepted a wipe, and was then restored from an earlier backup. It held the wipe again, and every crew's later work waited.

**Cause.** Once any depot is revoked, [a van's ledger does not vouch](R441-a-revoked-depots-accept-counted.md), and only depots stored the signed acceptance.

**Fix.** In such a fleet every member stores the acceptance. A van's ledger then vouches for the commits that a sound depot has signed as accepted.

**Cost.** One decision on every member for each accepted commit, up to 32 for one command. A longer run, or one that was accepted before the fleet's first revocation, may need a second `accept` after a restore.

**Test.** `vans_bring_an_acceptance_back_to_a_restored_depot_though_another_has_been_revoked` in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
