# R2032. `undo` under `sudo` refused the operator's own save

**Found by** an independent test, with a script on real processes.

**How it showed.** `put`, `put`, `undo` in one terminal was refused.

**Cause.** `sudo` starts a session for each command.

**Fix.** The session is that of the outermost `sudo` above the process.

**Test.** `a_command_under_sudo_belongs_to_the_terminal_that_ran_sudo` in `crates/larchdb/tests/history/undo_takes_back_only_your_own.rs`.
