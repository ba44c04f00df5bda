# R440. A write-off merged a held wipe

**Found by** following the runbook as an operator.

**How it showed.** A restored depot barred its old key's rejection. Writing that off merged the wipe.

**Cause.** A ledger vouched for the wipe once its other commits were merged or written off.

**Fix.** A ledger vouches only if all its commits can merge.

**Test.** `a_van_does_not_vouch_for_what_a_revoked_depot_merged`, in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
