# R2197. `undo` took the save of another person on the same account

**Found by** reading the documented limits.

**How it showed.** A new terminal or connection could undo the save of the only other one.

**Cause.** Larch took it for the same person coming back.

**Fix.** Only the same session may undo without a guard. That costs `--expect` after a restart, and `If-Match` with `curl`.

**Test.** `a_new_terminal_may_be_anybody_who_shares_the_account` in `crates/larchdb/tests/history/undo_takes_back_only_your_own.rs`.
