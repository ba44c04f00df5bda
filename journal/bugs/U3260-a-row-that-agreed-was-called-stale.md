# U3260. A row that agreed with the stored record was called stale

**Found by** a test of the manual.

**How it showed.** A file made the same edit as a `put` whose fields were in another order. The import noted that the file had other values.

**Cause.** The note compared bytes.

**Fix.** It compares cells.

**Test.** `a_row_that_agrees_with_a_record_in_another_order_is_not_called_stale`, in `crates/larchdb/tests/files/a_files_edit_ends_as_a_commits_would.rs`.
