# D4. Upgrading a replica with a damaged node locked out both releases

**Found by** an earlier review.

**How it showed.** With one flipped bit in an old ledger, no command of either release opened the replica.

**Cause.** The step that dates commits read every retained ledger, and any error ended `open`, after `head` had been stamped.

**Fix.** Both steps only add dates, so one that meets unreadable data is left out.

**Tests.** `a_replica_with_a_damaged_node_is_upgraded_all_the_same` and `a_van_of_format_1_with_any_wrong_byte_gets_its_work_home`
in `crates/larchdb/tests/upgrades/an_upgrade_loses_nothing.rs`.

**Cost.** Such a replica lists its commits from before the upgrade by height, with no time of arrival.
