# F2067: A check-in kept a reverted slip alive

**Found by** an independent test.

**How it showed.** A crew changed one field, and the check-in merged it with a slip in another. Reverting the slip left that lot as it was.

**Cause.** In a fleet that merges whole values, the merged record was all the crew's own write.

**Fix.** Such a save is committed at once, by field. See [One meeting for a file's edits](../edits-in-files.md).

**Test.** `an_edit_keeps_no_slip_alive_that_its_file_never_showed`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.

**Cost.** One more sync of the disk. If the process is killed between the save and that commit, the records are committed whole.
