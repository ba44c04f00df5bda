# F21. A GeoJSON export could have no keys

**Found by** an earlier review.

**How it showed.** Features that were saved under keys which no property holds were exported without them, and with no note.

**Cause.** Only the CSV writer looked for a field that holds the key.

**Fix.** GeoJSON uses the same survey, and adds `larch_key` if it finds none.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`:
`features_whose_properties_lack_their_keys_are_exported_with_them`.

**Cost.** A GeoJSON export reads its range twice.
