# D31. An upgrade was refused just after a process of 0.1 had been stopped

**Found by** work on another fix, by reading, and then by an audit.

**How it showed.** The first command after stopping the old server said that an older Larch had the replica open. A second try worked.

**Cause.** A process keeps its locks for a moment after it is told to end, and the upgrade looked once.

**Fix.** It waits for up to 5 s, as `serve` does for its own lock.

**Tests.** `an_upgrade_waits_for_an_old_process_that_is_ending` in `crates/store/tests/store/old_stores_still_open.rs`.

**Cost.** The refusal beside a live process takes 5 s.
