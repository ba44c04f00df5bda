# F220: An HTTP check-in took a file without its `-wal`

**Found by.** The review of working copies.

**How it showed.** The answer was 200, and lacked a saved edit.

**Cause.** Nothing read the header's mark of WAL mode.

**Fix.** Any GeoPackage that comes as a stream is refused in that mode.

**Test.** `test_http_refuses_a_file_without_its_wal_and_passes_on_notes`, in `checks/tests/test_working_copies.py`.

**Cost.** So is one that was closed in WAL mode, since the bytes are the same.
