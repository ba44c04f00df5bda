# A41. Usage errors sent control codes from the arguments to the terminal

**Found by** an earlier review, among its smaller findings.

**How it showed.** An unknown command, option or value was quoted as it was, so a pasted key could set the title or clear the screen.

**Cause.** The argument parser printed its own errors, past the program's guard. Its help also showed the values of `LARCH_` variables.

**Fix.** Every usage error goes through the guard, and help shows no such value.

**Test.** `so_is_an_argument_that_a_usage_error_quotes`, in `crates/larchdb/tests/cli/stored_text_cannot_drive_a_terminal.rs`.

**Cost.** Usage errors have no colour.
