# F91. Replacing the recovery key advised telling only the depots

**Found by** a model that tried the manual's recipe for a lost key.

**How it showed.** `recovery create FILE --replace` said to run `recovery trust KEY` at every other depot. No sync carries a replacement,
so an operator who did only that would leave every van trusting the lost key.

**Cause.** The note was written for a fleet's first key, which vans do learn by sync.

**Fix.** With `--replace`, the note names that option and every other replica, as the help already did.

**Test.** `init_leaves_a_private_recovery_key_outside_the_replica_and_status_asks_to_move_it`, in `crates/larchdb/tests/cli/thefts_are_recovered_from.rs`.
