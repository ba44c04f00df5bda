# F479: A check-in changed rows and columns under QGIS (F482, F484, F485, F486)

**Found by.** The review of the rule on proof in working copies, with QGIS and geopandas.

**How it showed.** Unsaved edits landed on another row or in another field, or replaced work that had arrived. QGIS cut 3.75 to 3 in a column that had been widened.

**Cause.** Row numbers were kept only if no column was added, and columns changed under an open editor. Any copy of a row counted as proof that it had been seen.

**Fix.** Rows that were edited in place keep their numbers. Work that needs other columns waits until the file is closed. A copy proves nothing about the cells in which it shares the edit. The note on conflicts names only those that were made.

**Test.** The last three tests in `larchdb/tests/files/a_working_copy_may_be_open_elsewhere.rs`.

**Cost.** A crew must close the file to get a feature that has a new field.
