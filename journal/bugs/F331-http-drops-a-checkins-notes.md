# F331: HTTP dropped a check-in's notes

**Found by.** The review of working copies.

**How it showed.** A layer that was not checked in gave just 200, with no changes.

**Cause.** The answer had only counts.

**Fix.** The header `Larch-Notes` has them, shortened to fit a proxy's buffer.

**Test.** `test_http_refuses_a_file_without_its_wal_and_passes_on_notes`, in `checks/tests/test_working_copies.py`.
