# A26. A second guard replaced the first

**Found by** an audit, by reading.

**How it showed.** In Rust, `provided(a).provided(b)` saved although `a` did not hold.

**Cause.** The terms had one place for a condition.

**Fix.** Both must hold.

**Tests.** `crates/larchdb/tests/replicas/a_transaction_cannot_wait_for_itself.rs`.

**Cost.** None.
