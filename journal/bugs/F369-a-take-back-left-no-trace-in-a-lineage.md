# F369: Taking a change back left no trace in a lineage

**Found by.** The random histories of splits, joins, undos, reverts and resolutions.

**How it showed.** A join was reverted, made again and undone. Another crew's split of it then stood beside the parents. Two offices that resolved neighbouring conflicts could lose a piece in the same way. A piece's key that was used again and split again in one commit could double it.

**Cause.** The piece's lineage already had the value that was due, so the commit had no write of it and nothing conflicted.

**Fix.** Such a lineage counts up its member `retold`.

**Test.** `histories_that_once_lost_or_doubled_land`, in `larchdb/tests/land/any_history_of_splits_keeps_the_land.rs`.

**Cost.** Larch 0.3 ignores that member, and drops it when it resolves.
