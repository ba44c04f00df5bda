# F60. A value that quoted an export made other rows lose their apostrophe

**Found by** an audit of clients.

**How it showed.** One value of a list of plain writes held a line of a CSV export. `'t Hooft` in another row was stored as `t Hooft`, and
keys changed likewise. `e7d3cb9` is right, so the stamps brought it. The import exited with 0.

**Cause.** Any word in the start of a file that had the form of a stamp was taken for the file's stamp.

**Fix.** Only a record's own `larch_base`, or a table's column of that name, says what the file was exported as.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_stamp_inside_a_value_takes_no_apostrophe_off_other_rows`.

**Cost.** The start of a stamped table is split into cells twice.
