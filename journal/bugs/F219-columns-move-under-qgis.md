# F219: A check-in moved columns under QGIS

**Found by.** The review of working copies.

**How it showed.** The next edit went into `larch_row`, and was wiped.

**Cause.** A rebuilt layer put fields before Larch's columns, and numbered new rows in order of key.

**Fix.** Columns and new rows keep their places. A malformed label is refused.

**Test.** `rows_and_columns_keep_their_places`, in `larchdb/tests/files/a_working_copy_may_be_open_elsewhere.rs`.
