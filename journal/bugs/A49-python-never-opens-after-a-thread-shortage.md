# A49. One shortage of threads stopped a Python process from ever opening a replica

**Found by** an audit of the clients.

**How it showed.** After one `open` with room for 3 threads, every later one failed too, whatever the limit. With no room at all it raised `BlockingIOError`.

**Cause.** The first measurement was kept, even a failed one. Rayon, too, allows only one try at its shared pool.

**Fix.** Only enough room is remembered. The pool's threads are started first and then handed to rayon, so its one try cannot fail.
The package's own threads fail with `DiskError`.

**Test.** `test_a_shortage_of_threads_is_a_disk_error_that_ends_with_it`, in `python/tests/test_nothing_hangs.py`. It fails without the fix.

**Cost.** A program that made rayon's pool itself starts as many threads again for an instant, once.
