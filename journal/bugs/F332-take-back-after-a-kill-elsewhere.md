# F332: An edit that was taken back after a kill was dropped on another replica

**Found by.** Reading the fix of F215.

**How it showed.** A killed check-in had saved a typo. The crew put it right and checked in elsewhere, which saved nothing.

**Cause.** A token that the branch lacked was taken to mean that nothing had been saved anywhere.

**Fix.** The file records where the check-in was. Any other place refuses it if those edits have changed.

**Test.** `an_edit_that_is_taken_back_after_a_kill_is_not_dropped_elsewhere`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
