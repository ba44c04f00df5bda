# R2009. Rejecting a later commit cut a split in two

**Found by** an independent test, with a script on real processes.

**How it showed.** A lot that had been renumbered to a wiped number ended under neither number.

**Cause.** `reject` took the writes to rejected keys, and did not look at their lineage.

**Fix.** Every decision goes through one selection, which refuses part of a split.

**Test.** `rejecting_the_deletions_of_a_later_commit_spares_its_renumbering` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
