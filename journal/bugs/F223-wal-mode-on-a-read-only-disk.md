# F223: A GeoPackage in WAL mode on a read-only disk was called missing

**Found by.** The review of users' reports.

**How it showed.** The import failed, though GDAL read the file.

**Cause.** SQLite could not make the `-shm` file.

**Fix.** With no journal beside it, such a file is opened as immutable. With one, the refusal names it.

**Test.** `a_file_in_wal_mode_is_read_where_nothing_can_be_made_beside_it`, in `larchdb/tests/files/a_working_copy_may_be_open_elsewhere.rs`.
