# F2068: A check-in saved a program's respellings

**Found by** an independent test.

**How it showed.** A layer went through GeoJSON, and every list and time was saved in GDAL's spelling.

**Cause.** Working copies had their own short list of respellings.

**Fix.** The cells of a rewritten layer are judged by the imports' rule, and a note names the columns. A cell that was edited in place is still taken as it is, since no program has touched it.

**Test.** `a_rewritten_layers_respellings_are_no_edits`, in `crates/larchdb/tests/files/ordinary_files_are_read_rightly.rs`.

**What the first fix missed,** as a review of it found. A meant edit that looked like damage could not be forced (F2412).
