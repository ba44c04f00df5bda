# F50. Degrees from a table were stored under the old projected system

**Found by** an audit.

**Cause.** The rule that drops the `crs` of coordinates which have become degrees applied only to GeoJSON.

**Fix.** It applies to a table too, if the stored coordinates could not be degrees. A table never names a system, so that keeps the `crs` of data that
was in degrees already.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `degrees_from_a_table_do_not_keep_a_projected_system`.

**Cost.** None known.
