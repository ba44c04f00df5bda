# A18. A named file's failure blamed the replica, and HTTP's status lacked warnings

**Found by** an earlier review.

**How it showed.** A full stick under `export -o` advised collecting garbage. `GET /v1/status` had no `warnings`. `expecting(root=…)`
of 0.1 was a `TypeError`.

**Cause.** The library cannot tell whose I/O error it passes on. The program added the warnings itself. The keyword had been renamed.

**Fix.** A named file notes its own failure, and the program reports that with exit code 1. The shared row has the warnings.
`expecting` takes `root=` again.

**Tests.** `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs` and `python/tests/test_transactions_lose_no_update.py`.

**Cost.** A missing bundle exits with 1, where it was 4.
