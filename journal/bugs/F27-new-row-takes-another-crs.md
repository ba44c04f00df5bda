# F27. A new row took another district's coordinate system

**Found by** an audit.

**How it showed.** A lot between 300 others in EPSG:2250 was stored in EPSG:2249.

**Cause.** One system, the first feature's, stood for the whole import.

**Fix.** A new row takes the system of the records next to its key, and is refused if they differ.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`:
`a_new_row_takes_the_coordinate_system_of_those_next_to_it`.

**Cost.** Two seeks for each new row of projected data.
