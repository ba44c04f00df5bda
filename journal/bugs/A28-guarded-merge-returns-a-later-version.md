# A28. A guarded merge or revert returned a later version

**Found by** an audit, by reading.

**How it showed.** On a depot's `main`, the stamp returned covered vans' commits that merged afterwards. A write that expected it could
replace work that its caller never saw.

**Cause.** Both integrate, and returned `main` after that.

**Fix.** A guarded call returns the version that it made.

**Tests.** `crates/larchdb/tests/replicas/a_guard_covers_all_that_a_call_does.rs`.

**Cost.** If other work merged, the next guard fails and the caller reads again.
