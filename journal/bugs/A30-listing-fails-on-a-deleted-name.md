# A30. A listing failed if a name was deleted meanwhile

**Found by** an audit, by reading.

**How it showed.** `larch tag` or `larch branch` exited with 3 in the middle.

**Cause.** It listed the names, and then read each.

**Fix.** It passes over a name that has gone.

**Tests.** `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs`.

**Cost.** None.
