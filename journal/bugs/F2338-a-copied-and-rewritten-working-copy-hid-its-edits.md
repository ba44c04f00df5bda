# F2338: A copied and rewritten working copy hid its edits

**Found by** an independent test.

**How it showed.** The check-in saved nothing, and exited with 0.

**Cause.** SQLite's backup starts the count of changes to tables again, and it came to equal the noted one.

**Fix.** A layer whose triggers have gone is always read whole.

**Test.** `a_rewritten_layer_hides_no_edit_whatever_its_count_of_changes_to_tables`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.
