# A15. A replica that was never served never collected

**Found by** an earlier review.

**How it showed.** Under 1 MB of data filled a disk of 60 MB in 6,500 saves.

**Cause.** Only a server's housekeeping collected.

**Fix.** With under 256 MiB free and no server, a save or an import first collects if the store has grown by a third of what is left.

**Tests.** `crates/larchdb/tests/room/undo_gives_way_to_a_full_disk.rs`. Its older test now holds the server's lock, so that its disk still
fills.

**Cost.** One `statvfs` for each save. The save that collects waits for the whole collection, which on a tight disk gives up undo as
any does. A single import that is larger than the room left still fails, and advises `gc`.

**What failed.** Collecting after the failure was simpler, but a stream of edits cannot be tried again.
