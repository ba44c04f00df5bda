# F242: GDAL read one feature of a GeoJSON Lines export

**Found by.** The review of GeoPackages from real programs.

**How it showed.** GDAL and geopandas showed 1 of 100 features.

**Cause.** GDAL chooses its driver by how the file starts, and `type` came last.

**Fix.** Exports write `type` first.

**Test.** `a_sequence_of_features_starts_as_gdal_expects`, in `larchdb/tests/files/geopackages_keep_their_meaning.rs`.
