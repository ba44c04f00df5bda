# A48. A lost stamp of another crew's branch was still slow after a sync

**Found by** an audit of the clients, as what A43's fix left.

**How it showed.** Saying that a stamp had expired took 0.6 s of processor time after 800 commits by link, and 6.7 s after 3,200.
A stamp more than 32 commits back expired with no collection.

**Cause.** The stamp was searched for, by rebuilding versions on every retained mainline. A link merges in many steps.

**Fix.** The search is deleted. A stamp is known only once a read has shown it, so that read stores its cursor, until the next collection.
A stamp then costs one lookup, and one rebuild if it is found.

**Tests.** `crates/larchdb/src/tests/a_lost_stamp_costs_no_square.rs` counts steps. A lost stamp may take none, by link or by bundle, in one
delivery or ten, and a stamp 400 commits back resumes. Both fail without the fix. `watches_and_proofs_cover_conflicts.rs` again resumes stamps while a commit waits.

**Cost.** The first read of each version of a crew's branch that has unmerged commits makes one small durable write, and so waits for
the log. Under `ulimit -f 0` that write ended the program, as an audit found. The program now ignores `SIGXFSZ`, as Python does, so any write past the limit is an ordinary error of the disk: `a_limit_on_the_size_of_files_fails_a_write_and_no_read` in `cli_limits_and_signals_end_cleanly.rs`. A Rust program chooses its own signals. On a full or read-only disk, or a backup that is only read, the read succeeds and
only its cursor resumes. So does a stamp that only another replica has shown.

**What failed.** A43 capped the search, which weakened the promise, and moved its test to a bundle, which hid the steps. No search can
be both whole and linear, since any mainline may have been read with any run of commits.
