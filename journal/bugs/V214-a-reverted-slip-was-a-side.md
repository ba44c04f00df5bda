# V214. A reverted slip was a side after two changes of depot

**Found by** the review of known faults, on the real programs.

**How it showed.** The slip came back in a conflict.

**Cause.** The revert named only some of the slip's copies.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md).

**Test.** `a_sample_passes`, in `testing/model/tests/devices_keep_their_promises.rs`. Its oracle no longer excuses a reverted value.
