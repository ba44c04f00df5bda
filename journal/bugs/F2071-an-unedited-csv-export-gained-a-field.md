# F2071: An unedited CSV export gained a field

**Found by** an independent test.

**How it showed.** Records whose keys had an outer space or a decomposed letter gained a field `key`.

**Cause.** The cell was normalised, and the key was not.

**Fix.** Both are.

**Test.** `an_unedited_table_with_odd_keys_changes_nothing`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
