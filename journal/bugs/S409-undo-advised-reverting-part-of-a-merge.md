# S409. `undo` advised reverting only part of a merge

**Found by** following the program's advice.

**How it showed.** Reverting the one commit that the refusal named left the merge's other two.

**Cause.** As for S408.

**Fix.** The advice names them all, or none if there are over twenty.

**Test.** `crates/larchdb/tests/history/undo_takes_back_only_your_own.rs`.
