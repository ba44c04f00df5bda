# F19. An import stored values that were not JSON

**Found by** an earlier review.

**How it showed.** A `crs` that was text came back from CSV without its quotes, in 20 of 20 records.

**Cause.** The cell's text was stored as if it were JSON.

**Fix.** A `crs` cell is an object only if it parses as one. Every record that an import builds is parsed before it is stored.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `a_coordinate_system_that_is_text_stays_json`.

**Cost.** One more parse of each edited record.
