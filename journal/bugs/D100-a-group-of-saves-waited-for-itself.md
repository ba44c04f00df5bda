# D100. A group of saves waited for itself

**Found by** `saves_from_a_pool_of_the_callers_never_wait_for_themselves`, which hung. It came with the fix of D61, and was never released.

**Cause.** The thread that makes a group's saves looked up all their keys at once. From 1,024 keys the tree shares that among the current pool, which here was the caller's. While it waited, the thread
took up another of the caller's jobs: a save, which queued behind the group that this same thread was making.

**Fix.** A group of over 1,000 keys compares versions, as it did before D61. The test now also saves every key a second time, which takes the other lookup that D61 added.
