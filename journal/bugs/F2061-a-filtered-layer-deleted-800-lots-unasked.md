# F2061: A filtered layer deleted 800 lots unasked

**Found by** the review of known issues.

**How it showed.** GeoPandas read some features and wrote the layer back. The check-in deleted the others.

**Cause.** A rewritten layer could lack up to 1,000 features, or half of them.

**Fix.** Deleting more than one needs `--force`. Refusing even one was tried, and stopped the usual script that drops a single lot.

**Test.** `a_layer_that_was_read_through_a_filter_deletes_nothing_unasked`, in `crates/larchdb/tests/files/a_working_copy_keeps_the_last_copy_of_work.rs`.

**Cost.** A script that drops several rows must force its check-in. A filter that hides exactly one feature still deletes it, since the file is then byte for byte that of the script which drops it. A note names the feature.
