# F222: An export showed an older file's rows

**Found by.** The review of working copies.

**How it showed.** SQLite applied a killed editor's `-wal` to the new file.

**Cause.** `export -o` replaced the file and left its journal.

**Fix.** It is refused while a `-wal` or `-journal` is there.

**Test.** `test_no_output_replaces_a_working_copy_or_inherits_a_journal`, in `checks/tests/test_working_copies.py`.
