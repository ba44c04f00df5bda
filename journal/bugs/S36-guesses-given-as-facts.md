# S36. Some interfaces gave a van's guess as a fact

**Found by** an audit of the interfaces, and work on S6's fix, by reading.

**How it showed.** After a van reverted a merged commit, HTTP's `diff` and `watch`, Python's `diff`, `changes` and watches, and exports gave the guessed value with no sign.

**Cause.** Each interface asked for the guesses by itself, and these did not.

**Fix.** `Guesses::marking` and `CommitView::changes` give each update with its flag, and every interface lists those. An export has a note that names the first such key.

**Tests.** `an_export_says_that_it_has_a_guess` and `so_do_a_diff_and_a_watch_over_http`, in `a_guess_is_never_taken_for_a_fact.rs`, and Python's `test_changes_say_what_is_only_a_vans_guess`.

**Cost.** None to speak of.

**Left as it is.** Python's lookups and scans give plain bytes, as Rust's do, and `is_provisional(key)` tells. Marking each lookup would have it read the branch's pending work. An exported row now has a mark of its own.
