# F221: Python's `checkin` broke a file that the program had open

**Found by.** The review of working copies.

**How it showed.** A committed edit was missed, and was lost if the program was then killed.

**Cause.** Two copies of SQLite in one process cannot see each other's locks, so Larch's removed the `-wal` in use.

**Fix.** Larch does not open a file whose journal this process has open.

**Test.** `a_wal_file_is_never_overlooked`, in `larchdb/tests/files/a_working_copy_may_be_open_elsewhere.rs`.

**Cost.** Such a program must close the file first, or run the command.
