# F2073: A GeoPackage with only a table was called unsound

**Found by** an independent test.

**How it showed.** It had no `gpkg_geometry_columns`, which only a file with features needs.

**Cause.** The reader always queried that table.

**Fix.** It asks first whether the table is there.

**Test.** `a_geopackage_needs_no_table_of_geometry_columns`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.
