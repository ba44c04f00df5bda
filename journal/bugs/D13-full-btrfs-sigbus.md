# D13. A full Btrfs disk kills a process with SIGBUS

**Found by** an earlier review.

**How it showed.** After a snapshot, or with the metadata full, `serve` and `gc` died of the signal.

**Cause.** Processes share a mapped page of the lock file, and even a reader writes its pins there. Where changing that page needs
room and there is none, the kernel can only send a signal.

**Fix.** Every change to a shared word can now fail. The page is mapped once for loads and once for writes. If a write faults, a
handler puts private memory under the second mapping, and the write returns "disk full" with no effect on what others see. A writer
that stops there leaves what a killed one would, which the store already survives. A reader whose pin is refused locks one byte
instead, and a collector that finds that lock frees nothing.

**Tests.** `a_full_disk_that_copies_on_write_kills_nothing.rs` in `crates/store/tests/store` refuses each change in turn.
`a_write_that_faults_is_an_error_and_changes_nothing` in `crates/store/src/disk/os/shared_page.rs` takes a real signal.

**Cost.** A mutex for each change to a page, and one more descriptor for each mapped page; neither was timed. The library owns a
handler for `SIGBUS`, and one that the program installs later and that does not pass the signal on defeats it. A page that cannot be
read back from a failing disk still ends the process, and `larch` then exits with 9.

**What failed.** The first fix only turned the signal into exit 9, in `larch` alone. It had rejected a handler that swaps in a private
page, because the process would go on with words that no other sees. That holds only if loads use the same mapping and the write
cannot fail. These were reasoned through, and not built. Shared memory in `/dev/shm` would shut out a container that shares only the
volume. Touching the page first with `MADV_POPULATE_WRITE` leaves a race with writeback. Writing the words with `pwrite` does not
promise that a reader sees all eight bytes at once. A nested subvolume escapes snapshots, but not full metadata or ZFS.
