# A13. Some commands outlived a signal or their reader

**Found by** an earlier review.

**How it showed.** As process 1, `wait`, `watch` and `import` ignored SIGTERM. `watch | head -1` lasted until the next change.
`writes_from` ignored Ctrl-C for 20 s.

**Cause.** Process 1 gets no signal that it has no handler for. The watch learnt of its reader only by writing. The iterator waited for
the network on the caller's thread.

**Fix.** The program installs handlers when it is process 1. The watch polls its output. A thread of its own fetches the writes.

**Tests.** `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs`, `crates/larchdb/tests/merging/watches_and_proofs_cover_conflicts.rs`
and `python/tests/test_nothing_hangs.py`.

**Cost.** One thread for each open `writes_from`.
