# N8. `serve` failed when started straight after a kill

**Found by** an earlier review.

**How it showed.** All of 15 restarts exited with 4, after printing the `http` event.

**Cause.** A killed process keeps its locks until the system has taken back its memory, and the lock was tried once.

**Fix.** `serve`, `rekey` and `clone` try for five seconds. `serve` takes the lock before it opens any port, and tries a port that is
in use for one second more.

**Tests.** `crates/larchdb/tests/replicas/a_dying_process_is_waited_for.rs`.

**Cost.** A second server is refused after five seconds, where it was at once.
