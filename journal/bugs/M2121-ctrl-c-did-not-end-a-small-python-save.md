# M2121. Ctrl-C did not end a small Python save

**Found by** an independent reading of the code, and then a test.

**How it showed.** One program was suspended in the middle of a save. A small save in another then waited, and Ctrl-C did nothing.

**Cause.** Python's main thread makes a small save itself if the branch is free. It then waited for the log's locks.

**Fix.** It does so only while no other process has the replica open. Otherwise a helper thread saves, as in 0.3.

Trying each of the log's locks was weighed. A save takes them several times, also after its commit is written, so every caller in the store would need a way to stop halfway.

**Test.** `no_save_is_made_at_once_while_another_process_could_hold_the_log`.

**Cost.** Beside a server, the main thread's small saves [pay for the helper again](../one-sync-for-a-small-commit.md#result). A lone program pays one system call, and still cannot interrupt a small save on a disk that hangs.
