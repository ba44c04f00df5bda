# N130. Requests for pieces overtook each other on a busy machine

**Found by** `a_wrong_partial_tree_is_never_installed_and_the_next_sync_recovers`, in about one run of 250 under load. It cuts a link two thirds of the way through a step, and waits for the first block to be applied.

**How it was traced.** A copy of the stuck van's partial parcel had pieces 0 to 44 and 47 to 67. The first guesses, a stream that was still offered and a pushed piece that came late, were both wrong.

**Cause.** The plan chose pieces in order under its lock, and their requests were sent after the lock was released. A thread that lost its core in between was overtaken by every later request.
No answer was wrong, but a van cannot apply anything beyond a gap.

**Fix.** Jobs start while the lock is held. Starting one only queues a message or spawns a task.
