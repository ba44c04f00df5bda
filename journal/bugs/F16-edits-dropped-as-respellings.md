# F16. Real edits were dropped as respellings

**Found by** an earlier review.

**How it showed.** A zero added to a number, day and month swapped, edits behind a guard and a cleared geometry all gave
"unchanged".

**Cause.** Guards came off before the comparison, a date matched in either order, and nothing reported what was passed over.

**Fix.** A guarded cell is literal. No program adds a zero, or quotes one number of a column. A date that has two readings must
agree with the file's other dates. What could be either is refused, and every respelling is counted and can be listed.

**Tests.** In `crates/larchdb/tests/cli/respellings_hide_no_edit.rs`: `a_zero_or_quotes_added_to_a_number_make_it_text`,
`day_and_month_are_read_in_the_order_that_the_file_shows`, `guarded_text_is_taken_literally_and_loses_just_its_guard`,
`a_geometry_that_a_program_may_have_dropped_is_refused_or_named`, `every_respelling_is_counted_and_can_be_listed`.

**Cost.** A small table whose only dates have two readings is refused, even unedited.

**What failed.** A malformed outline that is dropped or closed cannot be refused, because geopandas does that to unedited
Cambridge parcels. It has a note of its own, with its keys.
