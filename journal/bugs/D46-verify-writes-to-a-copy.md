# D46. `verify` wrote to an unused copy

**Found by** an audit of the repair to A44, which caused it.

**How it showed.** A raw copy had a deleted branch's commit set aside. `verify` on the copy changed its log. No loss or wrong answer was seen.

**Cause.** `verify` took back the commits that had become readable, and set damaged ones aside, without asking whether the replica is an unused copy.

**Fix.** On such a copy it does neither, and only reports.

**Test.** `checking_a_copy_changes_nothing_in_it` in `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`. The open bug's script failed before the fix and passes with it.

**Cost.** An unused copy with damage to deleted work fails every `verify`, until something is saved to it.
