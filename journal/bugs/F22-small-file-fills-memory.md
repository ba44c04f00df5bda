# F22. An 11 KB file exhausted memory

**Found by** the review before this round.

**How it showed.** A table of owners over 1,000 records of 1 MB aborted under a cap of 700 MB.

**Cause.** Batches were cut by the file's bytes, and each outcome held its stored record.

**Fix.** An outcome holds a value only if it is to be written. Each part of a batch stops at 1 MiB of those, and its other rows
are judged when their turn comes.

**Tests.** In `crates/larchdb/tests/cli_respellings_hide_no_edit.rs`: `a_small_file_over_large_records_needs_little_memory`.

**Cost.** Edits of large records are judged on one core.

**What failed.** The first script for this has no stamps and no `--overwrite`, so it is now refused for that. The test adds the
option.
