# F25. A record with a list called `features` was dropped

**Found by** an audit.

**How it showed.** In a sequence of JSON objects such a record was skipped, its list's items were stored, and `--replace`
deleted it.

**Cause.** Any object with that list was taken for a collection, whatever its type.

**Fix.** An object with another type is a record, as is one in a `.geojsonl` file that does not start as a collection. One with
no type and with the key field is refused.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `a_record_with_a_list_of_features_is_no_collection`.

**Cost.** A collection with no `type` whose own member has the key's name is refused.
