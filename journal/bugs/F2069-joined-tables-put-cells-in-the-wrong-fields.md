# F2069: Joined tables put cells in the wrong fields

**Found by** an independent test.

**How it showed.** A second header with another order of columns became a record, and the rows below it were misread.

**Cause.** Only an exact repeat counted as a header.

**Fix.** A row with no stamp is refused if it names the key's column, and half of its cells name columns.

**Test.** `a_second_table_with_other_columns_is_refused`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
