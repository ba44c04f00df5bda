# F366: GDAL misplaces a sequence of projected features

**Found by.** Reading every format of export with GDAL.

**How it showed.** A `.geojsons` export in EPSG:27700 was read as longitudes and latitudes.

**Cause.** Each feature names its system, but GDAL's reader of sequences ignores that.

**Fix.** None is possible in the format, and Larch never reprojects. The export now says so, and advises `.geojson` or `.gpkg`.

**Test.** `a_sequence_of_projected_features_comes_with_a_note`, in `larchdb/tests/a_file_replaces_only_what_its_writer_saw.rs`.

`checks/open_bugs/gdal-misplaces-a-projected-sequence.sh` is expected to fail.
