# F66. GDAL dropped the fourth number of each position

**Found by** an audit of clients.

**How it showed.** A track of `[x,y,z,time]` lost its times, and an empty geometry became null. The import exited with 0.

**Cause.** The rule knew only added heights of zero, and malformed geometries that have positions.

**Fix.** An exported geometry is refused if it has lost its measures, even where a vertex has moved, or has lost just its heights. An empty
one counts as malformed, so it stays and is named.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `positions_keep_their_measures_and_an_empty_geometry_stays`.

**Cost.** Dropping a dimension on purpose needs `--exact`.
