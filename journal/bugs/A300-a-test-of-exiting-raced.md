# A300. A test of exiting raced with Python's collector

**Found by** CI, in `test_python_exits_cleanly_under_a_daemon_thread[collected()]`.

**Cause.** The collector could run the test's blocking `__del__` on the main thread. On three busy cores the script hung in 9 of 1,000 runs, each time inside `Thread.start`. Larch had no part in it.

**Fix.** The daemon thread starts its work only once the main thread can run no more bytecode. The assertions and the limit are the same. It then passed 1,000 of 1,000 runs on those cores.
