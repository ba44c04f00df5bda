# F2325: A shapefile took empty fields out of records

**Found by** an independent test.

**How it showed.** An export came back through a shapefile as a GeoPackage, and each empty text was removed.

**Cause.** The reader leaves a null cell out, so the rule for nulls was never asked.

**Fix.** An absent cell is judged as a null.

**Test.** `a_null_in_a_layer_is_an_empty_text_too`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
