# M2308. Second copies make a Python transaction fail

**Found by** an independent test.

**How it showed.** On a van that was full of second copies, a transaction failed where `put` worked.

**Cause.** By reading: the Python package keeps its own clone of the transaction's first snapshot, which pins the store, so the copies free nothing.

**Fix.** If the save finds the disk full, the transaction lets go of that snapshot and saves again, provided that the branch is still as the block read it.
Letting go at the end of every block would have broken programs that read `transaction.start` afterwards. Now that fails only where the save itself used to.

**Test.** `python/tests/test_a_full_van_takes_a_transaction.py`.
