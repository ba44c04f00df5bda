# A50. An export that ran out of threads exited with 1

**Found by** an audit of the clients.

**How it showed.** The message was right, but the code said that the named file had failed.

**Cause.** `export` passed on every I/O error of the library as the file's, so that a closed pipe would be seen.

**Fix.** It does so only for a closed pipe. The file notes its own failures, as in every other command.

**Test.** `an_export_that_is_short_of_threads_does_not_blame_its_file`, in `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs`. It fails without the fix.

**Cost.** None.
