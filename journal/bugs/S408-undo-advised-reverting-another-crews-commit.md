# S408. `undo` advised reverting another crew's commit

**Found by** following the program's advice.

**How it showed.** The refusal to undo `merge main` named mainline's newest commit.

**Cause.** A merge's move kept only the newest commit that it brought.

**Fix.** It keeps the replica's own unmerged commits, and the advice names only those.

**Test.** `crates/larchdb/tests/history/undo_takes_back_only_your_own.rs`.
