# M2308. Second copies make a Python transaction fail

**Found by** an independent test.

**How it showed.** On a van that was full of second copies, a transaction failed where `put` worked.

**Cause.** By reading: the Python package keeps its own clone of the transaction's first snapshot, which pins the store, so the copies free nothing.

**Fix.** None yet. Letting go of that snapshot when the block ends would break programs that read `transaction.start` afterwards.

**Test.** `checks/open_bugs/second-copies-fail-a-python-transaction.py`, which is expected to fail.
