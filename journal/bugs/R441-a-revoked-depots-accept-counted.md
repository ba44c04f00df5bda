# R441. A revoked depot's `accept` merged held work

**Found by** following the runbook as an operator.

**How it showed.** A van built on a stolen depot's mainline, and the honest depot then merged a wipe that it held.

**Cause.** Any ledger that a van's commit named vouched for its commits, and nothing says which depot made it.

**Fix.** Once a depot's key is revoked, only depots vouch. That made operators [repeat an acceptance after a restore](D2110-a-restored-depot-held-accepted-work-again.md).

**Test.** `a_van_does_not_vouch_for_what_a_revoked_depot_merged`, in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
