# F483: An unsaved edit of a deleted feature vanished

**Found by.** The review of the rule on proof in working copies, with QGIS.

**How it showed.** Another crew deleted a lot, and a check-in removed its row. QGIS then saved an edit of that row with success, and the edit was nowhere.

**Cause.** The row was kept only while there was a `-wal` file, which QGIS removes at its first save.

**Fix.** It is kept while any program has the file open. The pieces of a split that this check-in chose against still go, unless there is a `-wal`.

**Test.** `a_deleted_feature_keeps_its_row_for_an_unsaved_edit`, in `larchdb/tests/files/a_working_copy_may_be_open_elsewhere.rs`.

**Cost.** Features that other crews have deleted or split stay on the map until the file is closed and checked in. Each check-in names them.
