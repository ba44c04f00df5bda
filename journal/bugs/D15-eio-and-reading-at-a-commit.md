# D15. EIO on the log was called damage, and reading at a commit needed to write

**Found by** an earlier review.

**How it showed.** A log that could not be read gave exit 8 and advice to salvage. `get KEY COMMIT` failed on a full or read-only
disk, and on any other each such read took room.

**Cause.** The first is that of D1. For the second, the version at a commit is rebuilt, and its nodes were stored.

**Fix.** A session for reading keeps its nodes in memory. The store writes one only if a stored node or a record comes to name it,
so no caller needs to know.

**Tests.** `a_bad_sector_in_the_log_is_not_called_damage…` and `a_tree_that_is_made_for_reading…` in the store's tests, and
`a_commit_can_be_read_on_a_disk_that_takes_no_writes` in `crates/larchdb/tests/damage/no_damage_destroys_sound_work.rs`.

**Cost.** Up to 64 MiB for each process. A larger rebuild still needs the disk.
