# F22. An 11 KB file exhausted memory

**Found by** an earlier review.

**How it showed.** A table of owners over 1,000 records of 1 MB aborted under a cap of 700 MB.

**Cause.** Batches were cut by the file's bytes, and each outcome held its stored record.

**Fix.** An outcome holds a value only if it is to be written. Each part of a batch stops at 1 MiB of those, and its other rows
are judged when their turn comes.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `a_small_file_over_large_records_needs_little_memory`.

**Cost.** Edits of large records are judged on one core.

**Why the first script still fails.** It changes a stored owner from a table with no stamps and no `--overwrite`, and takes any refusal for
the bug. That the other 999 rows agree proves nothing: they do in an old export too. F12's entry has what was weighed. The refusal comes after
every row has been judged, within the script's cap on memory. The test imports such a table with the option, and an export that is cut down to its ids and stamps without it.
