# R2200. `reject` brought back a record that the crew had deleted on purpose

**Found by** reading the documented limits.

**How it showed.** A deletion beside a wipe, or in a commit behind it, was withdrawn too.

**Cause.** `reject` took every deletion that might belong to the slip.

**Fix.** If some saves pass a limit alone, only their deletions go, and the others stay held. In a wipe of small saves nothing tells the two apart, so `held` says `in_doubt` and how to spare them.

**Test.** `a_deletion_beside_a_wipe_waits_for_a_decision_of_its_own` in `crates/larchdb/tests/review/a_slip_hides_no_earlier_save.rs`. The wipe in small saves is still open, as `checks/open_bugs/rejecting-a-slow-wipe-brings-back-a-meant-deletion.sh`.
