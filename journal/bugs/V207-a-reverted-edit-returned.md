# V207. A device's reverted edit returned when the depots met

**Found by** the review of devices, on the real programs.

**How it showed.** `revert --author`, `revert --prefix` and `reject` were undone at the end of a split.

**Cause.** The office withdrew the copy that it could see, and the original merged later.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md), so both depots have the same commit.

**Test.** `a_revert_at_one_depot_holds_when_the_depots_meet`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
