# C32. A disk that was full for a moment cost a van its second copies

**Found by** an audit of the core, by reading. The fix of C14 brought the rule.

**How it showed.** Another program filled a van's disk, and one collection ran. It dropped every second copy beyond a sixty-fourth of the store, and the van
never took them again. A server collects within seconds of its disk filling, so nobody had to ask for that.

**Cause.** One look at the free space decided that the disk needed the room.

**Fix.** The first collection that leaves the disk short notes the time, and one that leaves it room forgets that. Copies give way only once the note is an hour old.
A step that does not fit on a disk with its usual room still takes their room at once.

**Test.** `second_copies_give_way_only_to_a_disk_that_stays_short_of_room`, in `crates/larchdb/tests/backups/the_last_copy_is_never_dropped.rs`. It failed without the fix.
The simulator's `--custody` excused any drop on a disk that had been full. In even seeds it now excuses none.

**Cost.** A van that really needs that room waits an hour for it, or sets `--change-days 0` if the fleet has one depot. Two short spells that are over an hour apart,
with no collection between them, count as one long one.

**What was not done.** Fetching dropped copies again would not help once the depot is lost, and a van near the threshold would fetch and drop them for ever.
