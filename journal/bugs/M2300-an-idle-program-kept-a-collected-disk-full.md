# M2300. An idle program kept a collected disk full

**Found by** an independent test.

**How it showed.** A program had read a branch, held no snapshot, and slept. `gc` said that it had freed 64 MB, but no room came back. One save then gave up all of a van's second copies, and still failed (M2305).

**Cause.** A process closed removed files only at its next call. And copies went on giving way unless a snapshot was seen to hold their room.

**Fix.** One thread in each process that has read a sealed segment closes such files within a second. It ends once the stores are closed.
Copies also stop giving way when the disk has not got back what the store has shrunk by, which a save waits three seconds for. Under a snapshot of the file system, each failed save can still cost one round of copies.

**Test.** `an_idle_reader_lets_go_of_the_files_that_a_collection_has_removed` and `no_more_copies_go_while_the_room_of_the_last_has_not_come_back`.
