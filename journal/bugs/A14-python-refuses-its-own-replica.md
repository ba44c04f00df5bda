# A14. Python refused its own replica

**Found by** an earlier review.

**How it showed.** A second handle, or a branch from before `rekey`, was "another replica". A pool's thread that had entered a
transaction for one task refused other tasks' saves.

**Cause.** Handles were compared by identity, and a transaction belonged to a thread for good.

**Fix.** Replicas are compared by their folder's inode. Off the main thread, a transaction belongs to its thread only while the context
that entered it lives.

**Tests.** `python/tests/test_an_interruption_loses_nothing.py`.

**Cost.** A task that enters through `asyncio.to_thread`, and then writes the branch around its own transaction, waits as any other
thread would.
