# V212. A device saved a rejected edit again

**Found by** the review of known faults, on the real programs.

**How it showed.** An edit that was rejected over a week before merged at another depot.

**Cause.** The copy had a new id, which the rejection did not name.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md).

**Test.** `edits_that_were_reverted_or_rejected_do_not_return_by_way_of_another_depot`, in `crates/larchdb/tests/devices/a_device_holds_only_its_ranges.rs`.
