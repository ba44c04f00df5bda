# F71. A broken geometry replaced a sound one

**Found by** editing an export with a script.

**How it showed.** A geometry with text or `NaN` for its coordinates was saved over a sound one. The import exited with 0.

**Cause.** An import asked only whether a geometry differed from the stored one, and never whether it was a geometry.

**Fix.** `geometry::check` reads the type, the nesting and each coordinate in one pass. A row that fails is refused with its number, in every format, unless that geometry is the stored one.
Real parcels have open rings, so those are refused only in place of an outline that was exported whole.

**Tests.** In `crates/larchdb/tests/cli/programs_make_no_false_edits.rs`: `a_broken_geometry_replaces_no_sound_one_in_any_format` and `a_new_broken_geometry_needs_exact_and_then_stops_no_other_edit`.

**Cost.** Storing a broken geometry on purpose needs `--exact`.
