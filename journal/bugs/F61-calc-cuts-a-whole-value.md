# F61. Calc cut a whole value short, and the import stored it

**Found by** an audit of clients.

**How it showed.** An unedited `key,value` export came back from Calc with a value of 100,000 bytes cut to 65,535, and others without their
tabs and CRs. The import exited with 0.

**Cause.** The checks for this were made only on a record's fields.

**Fix.** They are now in `fit/change.rs`, which fields and whole values share. A value that was only cut, or has other line ends, stays and
is listed. The rest is refused. `?` now counts for any letter outside ASCII.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_whole_value_in_a_table_is_as_safe_as_a_field`.

**Cost.** Changing only the line ends or the tabs of a whole value in a table needs `--exact`.

**The first fix was too narrow.** It shared the doubts, but not `spelling::is_same`. So `'02138` could come back as `2138`, and `6/14/2007` was saved over `2007-06-14`.
Any unguarded respelling of a whole value is now refused. `no_respelling_that_a_field_survives_changes_a_whole_value` tries each cell both ways.
