# V3080. A lost leader and a restarted follower made devices' corrections conflict

**Found by** a run with faults, and traced by reading.

**How it showed.** Devices had corrected each other's values while only the leader was merging. The leader was lost and revoked, and the corrections became conflicts at the follower.

**Cause.** A follower learns the leader's ledgers from its word before each merge, and keeps that word in memory for three seconds. So it has none from the time around its restart. The devices brought every commit back, but each then got a footing that left out the other devices' commits.

**Fix.** Before it makes a footing, a depot [pieces the ledger together](../devices-ledgers.md#piecing-a-ledger-together) from the commits that it has. The root proves the result.

**What is left.** It fails if a commit of that ledger has yet to come back, or if more than a few lower commits were on their way at the time. The result is then a footing, as before.

**Test.** `ledgers_that_only_a_lost_depot_had_are_pieced_together_from_the_devices_commits`, in `crates/sync/src/tests/any_depot_takes_a_devices_work.rs`.
