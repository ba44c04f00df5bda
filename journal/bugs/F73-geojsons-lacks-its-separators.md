# F73. A `.geojsons` export lacked the separators of RFC 8142

**Cause.** `geojsons` was another name for `geojsonl`.

**Fix.** It is a format of its own, which writes the byte 0x1E before each feature. Stamps give the two one letter, so older files import as before.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_geojsons_export_has_a_separator_before_each_feature`.
