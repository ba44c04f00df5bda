# D206: Overlapping backups destroyed each other

- **Found by:** the review of file systems and packaging.
- **Showed:** both runs failed, and no backup was left.
- **Cause:** an unfinished backup was taken for an abandoned one.
- **Fix:** a run holds a lock of the replica's, named for the target directory.
- **Test:** `runs_that_overlap_take_turns`.
- **Cost:** the second run waits.
