# V217. A van that had become full never handed back its commit

**Found by** the review of known faults, on the real programs.

**How it showed.** Work that was built on the commit waited for a write-off.

**Cause.** The commit had been saved again and no depot had its ledger, so the van dropped it as it became full.

**Fix.** A commit [keeps one id](../one-id-for-a-commit.md), and merges on a footing before the van can become full.

**Test.** `a_commit_comes_back_for_the_van_that_built_on_it`, in `crates/larchdb/tests/devices/a_device_holds_only_its_ranges.rs`. The simulator's operator no longer writes off such a commit.
