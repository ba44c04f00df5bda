# D13. A full Btrfs disk kills a process with SIGBUS

**Found by** the review before this round.

**How it showed.** After a snapshot, or with the metadata full, `serve` and `gc` died of the signal.

**Cause.** Processes share a mapped page of the lock file, and even a reader writes its pins there. Where changing that page needs
room and there is none, the kernel can only send a signal.

**Fix.** In part. `larch` catches the signal, names the cause and exits with 9, and the service starts it again. **A program that
uses the library still dies.** Nothing acknowledged is lost.

**Tests.** `checks/open_bugs/full-btrfs-kills-a-python-program.sh` is expected to fail. `a_bus_error_is_called_a_full_disk` in
`crates/larchdb/tests/cli_lost_files_are_never_passed_over.rs` covers the program.

**Cost.** None.

**What failed.** These were reasoned through, and not built. Shared memory in `/dev/shm` would shut out a container that shares
only the volume. Touching the page first with `MADV_POPULATE_WRITE` leaves a race with writeback. A handler that swaps in a
private page lets the process go on with words that no other sees, which could lose saves. A full fix needs pins and positions
that are passed by locks and plain writes.
