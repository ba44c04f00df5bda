# R2015. `undo` took another Python program's save

**Found by** an independent test, with a script on real processes.

**How it showed.** Two programs that ran as `python -W ignore`, or in `spawn` workers, passed for one.

**Cause.** Larch guessed a program's name from its arguments.

**Fix.** Only the same process may undo without a guard.

**Test.** `it_spares_the_save_of_another_process` in `crates/larchdb/tests/history/undo_takes_back_only_your_own.rs`.
