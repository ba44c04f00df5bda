# F330: A killed `ogr2ogr` made a check-in delete features

**Found by.** The review of working copies.

**How it showed.** It left part of a layer of 150,000, and 50,001 were deleted with no `--force`.

**Cause.** GDAL commits every 100,000 rows, and the only guard was on deleting over half.

**Fix.** A rewritten layer needs `--force` to delete over 1,000 features, or any if it has no extent, which GDAL writes last.

**Test.** `a_layer_that_was_only_partly_written_deletes_nothing`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.
