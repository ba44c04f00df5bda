# S212. `undo` erased another program's write

**Found by** following the manual.

**How it showed.** A clerk made a typo on a depot, a program then wrote by HTTP, and the clerk's `undo` erased the program's write.

**Cause.** A branch has one log of moves, which did not say whose each was.

**Fix.** Each save records its interface, its user and that user's sitting, and `undo` refuses another's unless it has a guard. [History](../../docs/design/history.md#whose-save-undo-takes-back) has the rule. It costs ten bytes for each move.

Requiring the same sitting was simpler, but would refuse a lone crew after every restart, and every `curl`. Requiring a guard would break each program that undoes.

**What is left.** Two callers pass for one if they have the same account or program, and the one who undoes has begun a new sitting since its save. So do the threads of a process, and clients behind one proxy.

**Test.** `crates/larchdb/tests/undo_takes_back_only_your_own.rs`.
