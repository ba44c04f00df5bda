# F2320: An import dropped a correction of work that it lacked

**Found by** an independent test.

**How it showed.** A van exported a slip that it had not sent. The corrected file changed nothing at the depot, and the slip arrived later.

**Cause.** A row that equalled the stored record was never in doubt.

**Fix.** It is, if its stamp is of a record that cannot be found. `--keep-mine` commits it, so that it conflicts with the slip. No replica can see a removed row that it never had, so `--replace` says that in a note.

**Test.** `a_correction_of_work_that_the_replica_lacks_is_not_dropped`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.
