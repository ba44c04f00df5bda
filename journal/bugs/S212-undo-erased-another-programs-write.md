# S212. `undo` erased another program's write

**Found by** following the manual.

**How it showed.** A clerk made a typo on a depot, a program then wrote by HTTP, and the clerk's `undo` erased the program's write.

**Cause.** A branch has one log of moves, which did not say whose each was.

**Fix.** Each save records its interface, its user and that user's sitting, and `undo` refuses another's unless it has a guard. [History](../../docs/reference/undo.md#whose-save-undo-takes-back) has the rule. It costs ten bytes for each move.

The first fix let any new sitting of the same user through. So with two people on `curl`, one's undo still took the other's save. Those requests are the very ones that one person sends who saves twice and undoes,
so no rule can serve both. A new sitting now passes only if the log has one sitting of its user, which leaves no choice to guess.

**Cost.** A client that opens a connection for each request needs `If-Match` once it has saved twice. The answer to its save has that tag.

Requiring the same sitting everywhere would refuse a crew after every restart, for a job that the manual gives it. So on a van the command line's account counts as one crew, as it does in every commit.

**Test.** `crates/larchdb/tests/history/undo_takes_back_only_your_own.rs`.
