# F215: A copy that was made after a kill undid a correction

**Found by.** The review of working copies.

**How it showed.** Checked in on another van, it saved its edit again with no conflict.

**Cause.** A file's name changes when a killed check-in proves to be saved, which only one branch can tell.

**Fix.** The file keeps every name that it may have had since its last refresh, and word under any of them counts.

**Test.** `a_copy_that_was_made_after_a_kill_undoes_no_correction`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
