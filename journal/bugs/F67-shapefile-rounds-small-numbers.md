# F67. A shapefile rounded small numbers

**Found by** an audit of clients.

**How it showed.** `0.002523735594709733` was stored as `0.00252373559471`. The import exited with 0.

**Cause.** A shapefile keeps 15 decimals, which the rule allowed for in coordinates and not in properties.

**Fix.** From `1e-9` up that is a respelling, and is listed. Of a smaller number so little is left that a person may have written it, so it
is refused (F64).

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_property_that_a_program_rounded_or_misread_is_never_saved`.

**Cost.** Rounding to just 15 decimals on purpose needs `--exact`.
