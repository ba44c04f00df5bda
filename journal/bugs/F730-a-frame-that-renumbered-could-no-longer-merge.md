# F730: A frame that had renumbered could no longer merge

**Found by.** A review of the latest fixes, with a script on real processes. It came with the fix of F643.

**How it showed.** A frame gave a lot another's number, and was checked in. Its next edit of that lot conflicted with an edit of another cell, or by field was refused.

**Cause.** The row still had its old label, so it seemed to take that key again.

**Fix.** It does not, if this file has saved an edit of that key and the row has the outline that was saved.

**Test.** `so_it_does_if_the_number_had_been_anothers`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
