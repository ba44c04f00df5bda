# S202. A revert brought an old value back beside a later write

**Found by** checking a record of clients' requests.

**How it showed.** A crew overwrote a value whose commit the office then reverted. The branch showed an unmarked conflict with the value from before both.

**Cause.** A branch knows mainline only by its values.

**Fix.** A depot looks up the key's writers, and is right. A van cannot, so it marks its own conflicts as provisional if mainline has had a revert or a rejection since its oldest pending commit. A device cannot see those either, so it marks them after any step. Each read on a van with such conflicts goes through the ledger's new entries.

**Test.** `crates/larchdb/tests/merging/a_guess_is_never_taken_for_a_fact.rs`.
