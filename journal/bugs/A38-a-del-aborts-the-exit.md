# A38. Python aborted at exit if a `__del__` ran under a native call on a daemon thread

**Found by** work on A9, as a limit of that fix.

**How it showed.** SIGABRT at exit, if the `__del__` had let go of the GIL. The cycle collector could start it as a scan made a tuple, and
so could `update` as it released a value.

**Cause.** As in A9, `pthread_exit` unwound through Rust's frames. That fix guards the calls that Rust makes, but any allocation or
release can run Python code too.

**Fix.** Each thread that uses Larch gives glibc a cleanup handler, which puts the thread to sleep if Python is exiting. The handler's
buffer is not on the stack, so glibc runs it before it unwinds any frame.

**Tests.** `test_python_exits_cleanly_under_a_daemon_thread`, in `python/tests/test_nothing_hangs.py`, has both ways.

**Cost.** One read of a thread-local for each call. That order is how glibc behaves, and not something that it documents: the tests
show it for 2.36. A9's guard stays for that reason.

**What failed.** Ruled out by reasoning: turning the collector off under native calls would miss releases, and would show in other threads.
