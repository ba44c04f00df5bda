# R449. A restore merged a held device's work

**Found by** following the runbook as an operator.

**How it showed.** A contractor was put on hold after the backup. Its device called the restored depot first, and its work merged.

**Cause.** Only full vans carried the policy.

**Fix.** Devices carry it too, over links and in bundles.

**Test.** `a_device_brings_the_policy_to_a_depot_that_lacks_it`, in `crates/larchdb/tests/review/held_work_stays_held_until_it_is_decided.rs`.
