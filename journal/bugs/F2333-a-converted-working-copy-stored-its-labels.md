# F2333: A converted working copy stored its labels

**Found by** an independent test.

**How it showed.** Every record gained `larch_row`.

**Cause.** Only the GeoPackage reader dropped a working copy's columns.

**Fix.** They are marks in every format.

**Test.** `a_working_copys_own_columns_are_never_stored`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
