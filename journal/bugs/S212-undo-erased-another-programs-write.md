# S212. `undo` erased another program's write

**Found by** following the manual.

**How it showed.** A clerk made a typo on a depot, a program then wrote by HTTP, and the clerk's `undo` erased the program's write.

**Cause.** A branch has one log of moves, which did not say whose each was.

**Fix.** Each move records its interface, and `undo` refuses another's unless it has a guard. The command names the key. Users of one interface have no identity, so only a guard tells them apart. Saves of different interfaces no longer share a sync.

**Test.** `crates/larchdb/tests/undo_takes_back_only_your_own.rs`.
