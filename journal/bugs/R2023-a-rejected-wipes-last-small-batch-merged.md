# R2023. A rejected wipe's last small batch merged

**Found by** an independent test, with a script on real processes.

**How it showed.** Ten deletions after one other save reached mainline.

**Cause.** They passed for work by hand, and were let through.

**Fix.** No deletion beside a rejected one merges unless an operator accepts it.

**Test.** `a_deletion_beside_a_wipe_waits_for_a_decision_of_its_own` in `crates/larchdb/tests/review/a_slip_hides_no_earlier_save.rs`.
