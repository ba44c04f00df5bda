# R2021. A rejected save reached mainline through a second rejection

**Found by** an independent test, with a script on real processes.

**How it showed.** Keys that two wrong saves shared took the values of the first.

**Cause.** A rejection recorded nothing for a key that a later save had written.

**Fix.** A mark names every save that was named, and merging takes the last save that no mark names.

**Test.** `no_save_returns_that_any_depot_has_rejected` in `crates/larchdb/tests/review/a_decision_names_its_writes.rs`.
