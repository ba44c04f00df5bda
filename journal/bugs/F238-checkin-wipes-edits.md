# F238: A check-in wiped edits that it did not see

**Found by.** The review of working copies.

**How it showed.** A leading zero, a column called `Larch_trees` and an edit in `larch_conflicts` vanished with no word.

**Cause.** Any text that parsed as the number meant it. Columns that start with `larch_` were skipped. Only three columns of the conflicts were read.

**Fix.** The zero is saved. The column is refused. The file records each side that it shows, and any other edit of that layer is refused.

**Test.** `every_difference_is_saved_or_refused`, in `larchdb/tests/files/a_working_copy_may_be_open_elsewhere.rs`.
