# A9. Python aborted at exit under a daemon thread

**Found by** an earlier review.

**How it showed.** A daemon thread inside `update` made the process end with SIGABRT, 15 times of 15.

**Cause.** Python before 3.14 ends such a thread with `pthread_exit`, which unwound through Rust's frames.

**Fix.** Every call from Rust into Python code goes through one function, which puts the thread to sleep if it is unwound. Paths are
made text before they reach native code.

**Tests.** `python/tests/test_nothing_hangs.py` wakes a daemon during the exit, inside a generator and inside a record's constructor.

**Cost.** One more call for each pair of an `update`.

**What failed.** Pulling the pairs in Python would have left the constructors of records. A `__del__` that the cycle collector happens
to run under a native call is still not covered.
