# V208. A restored device withdrew both copies of its edit

**Found by** the review of devices, on the real programs.

**How it showed.** Its side of a conflict vanished.

**Cause.** The device chose which copy to withdraw, and after its restore it chose the other.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md). A device no longer withdraws repeats, even those of Larch 0.3.

**Test.** `a_device_that_is_restored_after_a_split_keeps_its_side`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
