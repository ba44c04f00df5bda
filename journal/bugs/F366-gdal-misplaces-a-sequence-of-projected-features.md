# F366: GDAL misplaces a sequence of projected features

**Found by.** Reading every format of export with GDAL.

**How it showed.** A `.geojsons` export in EPSG:27700 was read as longitudes and latitudes.

**Cause.** Each feature names its system, but GDAL's reader of sequences ignores that.

**Fix.** A note at export came first, but the file's reader never sees it. A sequence now holds only WGS 84, as a collection holds one system.
Other features are left out and named, `--replace` spares them, and the export fails if none fits.

**Test.** `a_sequence_holds_no_projected_feature_and_deletes_none`
