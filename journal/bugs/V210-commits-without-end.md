# V210. A device between split depots made commits without end

**Found by** the review of devices, on the real programs.

**How it showed.** Two saves became 313 commits in 30 seconds.

**Cause.** Each copy that was made for one depot was stranded at the other, and copied again.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md).

**Test.** `changing_depots_during_a_split_repeats_no_commit`, in `crates/larchdb/tests/devices/a_devices_commit_keeps_one_id.rs`.
