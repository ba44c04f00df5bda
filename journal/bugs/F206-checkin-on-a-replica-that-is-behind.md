# F206: A check-in on a replica that was behind dropped corrections

**Found by.** The review of working copies.

**How it showed.** It reported no changes and wiped the edits. The mistakes stood after the next sync.

**Cause.** An edit that the branch already showed was skipped, though the branch only lacked the mistake.

**Fix.** The file records where in history it stood. Such an edit is refused until the branch has that work.

**Test.** `a_replica_that_is_behind_the_file_drops_no_correction`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** A device cannot list other members' commits, so it refuses such an edit from another replica's file even when it is level.
