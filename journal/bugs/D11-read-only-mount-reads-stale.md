# D11. A live replica on a read-only mount read stale, and reported false damage

**Found by** an earlier review.

**How it showed.** A reader never saw the owner's saves, and after the owner's `gc` was told that the replica was damaged.

**Cause.** It shares no memory with the writers, so it had neither their durable position nor pins.

**Fix.** Each snapshot reads the position from the file `acknowledged`. A node that is gone after the log has rotated gives its
own error, which says to read again.

**Tests.** `crates/store/tests/store/read_only_views_follow_the_writer.rs`.

**Cost.** On a read-only store, each snapshot reads a small file and looks up a name.
