# A213. Ctrl-C left a branch locked on Python 3.14

**Found by** the review of clients. Other processes' saves then hung.

**Cause.** Python 3.14 can run a signal's handler between `__enter__` and the block, and then never calls `__exit__`.

**Fix.** `__exit__` is a descriptor. If the bound method that `with` took is dropped by an exception while the transaction is open, the transaction is given up.

**Test.** `test_a_signal_between_entering_and_the_block_frees_the_branch`
