# A3. Signals deadlocked Python transactions

**Found by** an earlier review.

**How it showed.** A handler that saved a key hung in one stop of 10 to 20, holding the branch against every process. A save after
Ctrl-C hung or was refused.

**Cause.** Python code noted the owner after the lock was taken, and cleared it before the lock was freed. A handler could run in
between, and a traceback kept the frame that held the lock.

**Fix.** `__enter__` and `__exit__` are native, and Python runs no handler between them and the block. The owner is claimed in native
code before the wait, and dropped once the lock is sure to be freed.

**Tests.** `python/tests/test_an_interruption_loses_nothing.py` raises, and saves, at every step of four kinds of write.

**Cost.** None measured.
