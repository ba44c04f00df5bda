# F2070: A converted export saved an edit under another name

**Found by** an independent test.

**How it showed.** The columns `_FID` and `_name` of a converted GeoPackage became new fields.

**Cause.** Only the GeoPackage reader took the underscores off. The guard against that asked for a format which no stamp names, since GeoJSON has the same letter.

**Fix.** They come off once the table's fields are known, in any format.

**Test.** `a_converted_export_saves_an_edit_under_the_stored_name`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
