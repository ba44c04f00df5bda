# A11. A limit on threads gave panics, and silenced the health check

**Found by** an earlier review.

**How it showed.** Five commands exited with 101 under a limit of 20. Under one of 200, idle connections took every thread.

**Cause.** Rayon panics if its pool cannot start, and Tokio queues a job for which it has no thread.

**Fix.** The library reads the user's limit and its control groups' once. It sizes the pool and the number of HTTP connections to fit.
With room for under 8 threads, or 24 for links, it refuses with exit code 9.

**Tests.** `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs`.

**Cost.** A few small reads in each process. With room for under 8 threads even `get` is refused.

**What failed.** Probing by starting threads would starve the other processes under the same limit. Room that others take after the
first look is not foreseen, and can still make Rayon panic.
