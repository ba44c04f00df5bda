# F18. Records landed under the wrong keys

**Found by** an earlier review.

**How it showed.** geopandas renumbered ids, a spreadsheet dropped zeros inside a pattern's key, a padded key was trimmed, and a
row of units became a record.

**Cause.** Nothing tied a row to its key, and only the last part of a key was checked for lost zeros.

**Fix.** A stamp has a digest of its key, which also proves that spaces belong to an id. Every number in a pattern's key is
checked. A first row with text in two or more columns of numbers is refused.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `no_record_lands_under_another_key`,
`a_row_of_units_is_no_record`.

**Cost.** A real first record that looks like units needs `--totals keep`.
