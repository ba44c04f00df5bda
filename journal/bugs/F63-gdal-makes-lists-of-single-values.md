# F63. One list in a field made GDAL turn its other values into lists

**Found by** an audit of clients.

**How it showed.** `"Ines"` was stored as `["Ines"]`, `(1:Ines)` or the text `[ "Ines" ]`. The import exited with 0.

**Cause.** No rule compared a list of one item with a single value.

**Fix.** In a row of a GeoJSON export that is refused, unless the JSON column still has a single value, which GDAL would not leave. It is
not passed over, because a script that makes lists of the whole column on purpose writes the same bytes.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_single_value_that_gdal_may_have_put_in_a_list_is_refused`.

**Cost.** Such a column must be dropped from a file that has been through GDAL.

**What stays.** A value that was edited as well is stored as the list that the file has.
