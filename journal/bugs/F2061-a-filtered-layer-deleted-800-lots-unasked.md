# F2061: A filtered layer deleted 800 lots unasked

**Found by** the review of known issues.

**How it showed.** GeoPandas read some features and wrote the layer back. The check-in deleted the others.

**Cause.** A rewritten layer could lack up to 1,000 features, or half of them.

**Fix.** Deleting any row that a rewritten layer lacks needs `--force`.

At first one row was let through with a note, to spare the script that drops a single lot. But a filter that hides exactly one feature writes the very same file, so that feature was lost. The exception also made a script work or fail by the number of rows that it dropped that day.

**Test.** `a_layer_that_was_read_through_a_filter_deletes_nothing_unasked`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.

**Cost.** A script that drops a row and writes the layer back must force its check-in. Deleting in place, as QGIS and SQL do, needs nothing.
