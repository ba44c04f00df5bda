# M2114. A record with `type` and `coordinates` passed for a geometry

**Found by** an independent test.

**How it showed.** By field, a revert left the wrong owner in `{"type":"well","coordinates":[1,2],"owner":…}`, and edits of different fields conflicted.

**Cause.** A geometry was known by the names of its members alone, and a write to one member writes them all.

**Fix.** Under the new rule 21, the type must be one of GeoJSON's seven. `resolve --field` had the same test, and shares the new one. Each commit by field is two bytes longer.

**Test.** `a_record_with_a_type_and_coordinates_need_not_be_a_geometry`.
