# D14. With standard error closed, a warning was written into the lock file

**Found by** an earlier review.

**How it showed.** A Python program started with `2>&-` spoilt the shared words, and every writer failed.

**Cause.** The lock file got descriptor 2.

**Fix.** Any file that the store opens is moved above the standard streams.

**Tests.** `no_file_takes_the_place_of_a_closed_standard_stream` in
`crates/store/tests/store/a_process_notices_that_its_files_are_gone.rs`.

**Cost.** None.
