# A12. A whole PUT that half-closed got no answer

**Found by** an earlier review.

**How it showed.** At most 7 of 100 were answered, and the rest were not saved.

**Cause.** Hyper takes the end of a client's input for its leaving, unless told otherwise.

**Fix.** It is told otherwise. A watch or a wait looks for that end itself, since it would else keep its place for nobody.

**Tests.** `crates/larchdb/tests/cli/limits_and_signals_end_cleanly.rs`.

**Cost.** An abandoned watch keeps its place for up to 100 ms.
