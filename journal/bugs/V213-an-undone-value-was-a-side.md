# V213. A value that a device had undone was a side

**Found by** the model of devices, and first recorded as S143.

**How it showed.** About one history in 30 ended with a needless conflict.

**Cause.** Copies of commits did not keep what the originals had replaced and put back.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md).

**Test.** `a_value_that_was_undone_is_no_side_at_another_depot`, in `testing/model/tests/devices_keep_their_promises.rs`.
