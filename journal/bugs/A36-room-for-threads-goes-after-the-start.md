# A36. A command panicked if the room for threads went after it had started

**Found by** work on A11, as a limit of that fix.

**How it showed.** Rayon starts its pool at the first large job, and panics if it cannot. Tokio panics if it cannot start a thread for
a blocking job and has none at all. An import that could not start a stage blamed the user's file.

**Cause.** The room was measured once, and the threads were started later.

**Fix.** Rayon's pool starts as the first replica opens, where a failure is an error. Each runtime keeps one blocking thread, so Tokio
queues a job for which it has no thread, and it is made to try again each second. A server therefore waits for room. A `sync` or a
`clone` whose jobs have waited for three seconds exits with 9, and so does an import or an export.

**Tests.** `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs` lowers the limit of a running command, and of a server.

**Cost.** Every process that opens a replica starts a thread for each core. A runtime has one more thread, and runs one empty job a
second. A Rust program must set up rayon's global pool before it opens a replica. If the room goes in the instant between measuring it
and starting a runtime's first blocking thread, Tokio's panic is printed, though it is caught and the error is the usual one.

**What failed.** Starting the pool only under a low limit would not do, since any limit can be used up or lowered.
