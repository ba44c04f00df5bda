# D5. A program that only read never noticed a restore

**Found by** an earlier review.

**How it showed.** Ten seconds after `mv` and `cp -a`, Python still gave the old values, and `watch` was silent.

**Cause.** Only commits looked up the store's files by name.

**Fix.** Taking a snapshot does so too, if the last look is half a second old.

**Tests.** `a_process_that_only_reads_notices_a_restore` in
`crates/store/tests/store/a_process_notices_that_its_files_are_gone.rs`.

**Cost.** Each snapshot reads the clock, and one in each half second makes three `statx` calls.
