# F334: An unsaved edit of a feature that another crew had deleted could not be saved

**Found by.** Trying the fix of F217 in QGIS.

**How it showed.** A check-in removed the row, so the edit had nowhere to go, and no conflict was made.

**Cause.** A refresh removed rows under a program that was editing them.

**Fix.** Such a row stays while a program has the file open with a `-wal`. Since F483 it stays without a `-wal` too.

**Test.** `test_a_deleted_feature_waits_for_an_editors_unsaved_edit`, in `checks/tests/test_working_copies.py`.
