# A24. `resolve` took an empty bound

**Found by** an audit.

**How it showed.** `resolve --from "" --to KEY` settled every conflict below the key. Python's `resolve("")` settled all.

**Cause.** The program refused only a range that held every key, and Python had no check.

**Fix.** Both refuse any empty bound, as HTTP does.

**Tests.** `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs` and `python/tests/test_a_watch_resumes.py`.

**Cost.** A Python program that means every conflict leaves the bound out.
